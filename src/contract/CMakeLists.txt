slowlight_module(contract base freestanding)
