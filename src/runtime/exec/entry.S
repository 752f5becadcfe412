// The ways from translated code into the runtime. See contract/translation.hpp.
#include "runtime/cpu/thread.inc"

        .set    ENTER_AT_RCX, 512
        .set    STATE_COUNT, 0; .set STATE_R10, 32; .set STATE_R11, 40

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

        .text

function slowlight_translated_note
        mov     %r10, translation_state+STATE_COUNT(%rip)
        mov     translation_state+STATE_R10(%rip), %r10
        mov     %r11, spill(%rip)
        enter_runtime %r11
        mov     %rax, RAX(%rsp)
        mov     %rdx, RDX(%rsp)
        mov     %rcx, RCX(%rsp)
        mov     translation_state+STATE_R11(%rip), %rax
        mov     %rax, R11(%rsp)
        mov     spill(%rip), %rsi
        pushfq
        pop     %rax
        mov     %rax, FLAGS(%rsp)
        test    $ALIGNMENT_CHECK | DIRECTION, %eax
        jnz     2f
        call    slowlight_handle_note
1:      mov     %rax, spill(%rip)
        leave_runtime RCX
        mov     translation_state+STATE_COUNT(%rip), %r10
        jmp     *spill(%rip)

2:      clear_flags
        call    slowlight_handle_note
        pushq   FLAGS(%rsp)
        popfq
        jmp     1b

        .section .data.hot, "aw"
        .balign 8
spill:
        .skip   8

        .section .note.GNU-stack, "", @progbits
