slowlight_test(fabric toy_engine)
target_compile_definitions(fabric_test PRIVATE SOURCE_FOLDER="${PROJECT_SOURCE_DIR}")
