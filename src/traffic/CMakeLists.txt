slowlight_module(traffic contract topology)
