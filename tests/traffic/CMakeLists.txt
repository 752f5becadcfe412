slowlight_test(traffic traffic)
target_include_directories(traffic_test PRIVATE ${PROJECT_SOURCE_DIR}/guests)
