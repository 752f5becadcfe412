// The library of src/provider, as data.
        .section .rodata
        .balign 64
        .globl slowlight_provider_begin, slowlight_provider_end
slowlight_provider_begin:
        .incbin EMBEDDED_FILE
slowlight_provider_end:

        .section .note.GNU-stack, "", @progbits
