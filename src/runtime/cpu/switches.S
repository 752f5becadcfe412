// Switches between the runtime's stacks, and to a guest's. See registers.hpp.
#include "runtime/cpu/thread.inc"

        .set    AFTER_CALL, 104                 // see contract/translation.hpp
        .set    LOOK_UP_RCX, 1024

        .section .text.hot, "ax"

function slowlight_resume
        mov     %rsi, resume_address(%rip)
        pushq   FLAGS(%rdi)
        popfq
        mov     RSI(%rdi), %rsi
        mov     RDX(%rdi), %rdx
        mov     R10(%rdi), %r10
        mov     R8(%rdi), %r8
        mov     R9(%rdi), %r9
        mov     RAX(%rdi), %rax
        mov     RSP(%rdi), %rsp
        mov     RBX(%rdi), %rbx
        mov     RBP(%rdi), %rbp
        mov     R12(%rdi), %r12
        mov     R13(%rdi), %r13
        mov     R14(%rdi), %r14
        mov     R15(%rdi), %r15
        mov     RCX(%rdi), %rcx
        mov     R11(%rdi), %r11
        mov     RDI(%rdi), %rdi
        jmp     *resume_address(%rip)

        .macro  leave_stack
        .irp    register, rbx, rbp, r12, r13, r14, r15
        push    %\register
        .endr
        mov     %rsp, (%rdi)
        mov     %rsi, %rsp
        .endm

function slowlight_start_on_stack
        leave_stack
        call    *%rdx
        ud2

function slowlight_switch_stack
        leave_stack
        lea     translation_cache+LOOK_UP_RCX(%rip), %rax
        mov     %rax, translation_state+AFTER_CALL(%rip)
        .irp    register, r15, r14, r13, r12, rbp, rbx
        pop     %\register
        .endr
        ret

        .section .data.hot, "aw"
        .balign 8
resume_address:
        .skip   8

        .section .note.GNU-stack, "", @progbits
