slowlight_module(sweep cluster plan report)
