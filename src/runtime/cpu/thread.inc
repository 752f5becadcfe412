// For the runtime's assembly. A Thread begins with its Registers, and its runtime stack grows down from there.

#define CURRENT_THREAD slowlight_current + 16(%rip)

        .set    RDI, 0;   .set RSI, 8;   .set RDX, 16;  .set R10, 24;  .set R8, 32;   .set R9, 40
        .set    RAX, 48;  .set RIP, 56;  .set RSP, 64;  .set FLAGS, 72
        .set    RBX, 80;  .set RBP, 88;  .set R12, 96;  .set R13, 104; .set R14, 112; .set R15, 120
        .set    RCX, 128; .set R11, 136
        .set    ALIGNMENT_CHECK, 0x40000        // a guest may set this flag, and the runtime cannot run under it
        .set    DIRECTION, 0x400                // likewise
        .set    KEPT_BY_CALL, 0xad7 | ALIGNMENT_CHECK | DIRECTION // with the arithmetic flags, and those always set

        .macro  function name
        .globl  \name
        .balign 16
\name:
        .endm

// Moves to the runtime stack, and saves all but rax, rcx, rdx, r11, rip and the flags.
        .macro  enter_runtime free
        mov     CURRENT_THREAD, \free
        mov     %rsp, RSP(\free)
        mov     \free, %rsp
        mov     %rdi, RDI(%rsp)
        mov     %rsi, RSI(%rsp)
        mov     %r10, R10(%rsp)
        mov     %r8, R8(%rsp)
        mov     %r9, R9(%rsp)
        mov     %rbx, RBX(%rsp)
        mov     %rbp, RBP(%rsp)
        mov     %r12, R12(%rsp)
        mov     %r13, R13(%rsp)
        mov     %r14, R14(%rsp)
        mov     %r15, R15(%rsp)
        mov     %rsp, %rdi
        .endm

        .macro  clear_flags
        pushq   $0
        popfq
        .endm

        .macro  save_all_flags
        pushfq
        popq    FLAGS(%rsp)
        cld
        testl   $ALIGNMENT_CHECK, FLAGS(%rsp)
        jz      1f
        clear_flags
1:
        .endm

// Goes back to the guest's stack, with its arithmetic flags and all registers but r11. C++ has kept
// rbx, rbp and r12 to r15, and SAHF is much faster than POPFQ.
        .macro  leave_runtime rcx_from
        mov     FLAGS(%rsp), %r11
        mov     %r11d, %eax
        shl     $8, %eax
        bt      $11, %r11d
        setc    %al
        add     $0x7f, %al                      // overflows if the overflow flag was set
        sahf
        mov     RDI(%rsp), %rdi
        mov     RSI(%rsp), %rsi
        mov     RDX(%rsp), %rdx
        mov     R10(%rsp), %r10
        mov     R8(%rsp), %r8
        mov     R9(%rsp), %r9
        mov     RAX(%rsp), %rax
        mov     \rcx_from(%rsp), %rcx
        mov     RSP(%rsp), %rsp
        .endm

// Carries out a call, with its number in rax, the address to return to in rcx, and r11 free. Then jumps `onward`.
        .macro  system_call onward
        enter_runtime %r11
        mov     %rax, RAX(%rsp)
        mov     %rdx, RDX(%rsp)
        mov     %rcx, RIP(%rsp)
        mov     %rcx, RCX(%rsp)
        pushfq
        pop     %rdx
        mov     %edx, %eax
        and     $KEPT_BY_CALL, %eax
        mov     %rax, FLAGS(%rsp)
        mov     %rax, R11(%rsp)
        test    $ALIGNMENT_CHECK | DIRECTION, %edx
        jnz     1f
        call    slowlight_handle_syscall
2:      leave_runtime RIP
        jmp     \onward

1:
        clear_flags
        call    slowlight_handle_syscall
        pushq   FLAGS(%rsp)
        popfq
        jmp     2b
        .endm
