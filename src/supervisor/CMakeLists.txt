slowlight_module(supervisor experiment fabric files results translate lib::seccomp)

slowlight_embed(supervisor process/runtime_image.S $<TARGET_FILE:guest_runtime> guest_runtime)
