// The ways from translated code into the runtime. See contract/translation.hpp.
#include "runtime/cpu/thread.inc"

        .set    ENTER_AT_RCX, 512

        .section .text.hot, "ax"

function slowlight_translated_syscall
        system_call translation_cache+ENTER_AT_RCX

function slowlight_translated_stop
        mov     %rax, spill(%rip)
        enter_runtime %rax
        save_all_flags
        mov     %rdx, RDX(%rsp)
        mov     %rcx, RCX(%rsp)
        mov     %r11, R11(%rsp)
        mov     spill(%rip), %rax
        mov     %rax, RAX(%rsp)
        call    slowlight_handle_stop

        .section .data.hot, "aw"
        .balign 8
spill:
        .skip   8

        .section .note.GNU-stack, "", @progbits
