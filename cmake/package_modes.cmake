# Run by cpack before it packs. Its folders follow the builder's umask, and a package is for all users.
execute_process(COMMAND chmod -R go+rX ${CPACK_TEMPORARY_DIRECTORY} COMMAND_ERROR_IS_FATAL ANY)
