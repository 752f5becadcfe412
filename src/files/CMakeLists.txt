slowlight_module(files contract traffic lib::dw lib::elf lib::z)

slowlight_embed(files provider_image.S $<TARGET_FILE:verbs_provider> verbs_provider)
