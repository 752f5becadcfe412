// Functions for patcher_test.cpp, which patches a copy of them and runs it. Each returns what its call gave.
.macro  function name
        .globl \name
        .type \name, @function
\name:  .cfi_startproc
.endm
.macro  end name
        .cfi_endproc
        .size \name, . - \name
.endm
#define GETPID 39

        .text
function sample_plain
        mov $GETPID, %eax
        syscall
        ret
end sample_plain

// No instruction here has five bytes.
function sample_short_instructions
        xor %eax, %eax
        add $GETPID, %eax
        syscall
        ret
end sample_short_instructions

// A RIP-relative load and a branch must move. Returns -7 if its argument is 0.
function sample_relative
        mov number(%rip), %eax
        test %edi, %edi
        jz 1f
        syscall
        ret
1:      mov $-7, %rax
        ret
end sample_relative

// With an argument of 0, it enters between the two short instructions.
function sample_entered_midway
        mov $GETPID, %edx
        xor %eax, %eax
        test %edi, %edi
        jz 1f
        call 2f
        xor %eax, %eax
1:      add %edx, %eax
        nop
        syscall
2:      ret
end sample_entered_midway

function sample_rdtsc
        rdtsc
        shl $32, %rdx
        or %rdx, %rax
        ret
end sample_rdtsc

// Adds the CPU's number, and the carry flag that it set before.
function sample_rdtscp
        mov $5, %ecx
        stc
        rdtscp
        adc %rcx, %rax
        ret
end sample_rdtscp

function sample_cpuid
        push %rbx
        mov $7, %eax
        mov $2, %ecx
        cpuid
        mov %rbx, %rax
        pop %rbx
        ret
end sample_cpuid

function sample_unstable
        cpuid
        rdrand %r9
        rdseed %ax
        rdpid %rdx
        xgetbv
        ret
end sample_unstable

// Capstone 4 knows none of the first four. Neither of these two is run.
function sample_newer_instructions
        kshiftrq $1, %k1, %k2
        vpopcntq number(%rip), %zmm0
        gf2p8affineqb $3, %xmm1, %xmm2
        vaddph 64(%rax), %zmm1, %zmm2
        rsqrtps %xmm0, %xmm0
        mov $1, %eax
        pause
1:      inc %rax
        vpopcntq %zmm0, %zmm0
        jmp 1b
end sample_newer_instructions

// No decoder here knows the first two bytes after the label, and what follows them hides the jump.
function sample_lost_track
        pause
1:      inc %rax
        .byte 0xd5, 0xb8
        jmp 1b
        .fill 4, 1, 0x90
end sample_lost_track

// Calls a function that has no symbol and no unwind information.
function sample_calls_unknown
        call 1f
        ret
end sample_calls_unknown
1:      mov $GETPID, %eax
        syscall
        ret

// A table inside a function, whose bytes spell a call and a cpuid.
function sample_with_table
        lea sample_table(%rip), %rax
        test %edi, %edi
        jz 1f
        jmp *%rdi
1:      ret
        .globl sample_table
        .hidden sample_table
sample_table:
        .byte 0xb8, GETPID, 0, 0, 0, 0x0f, 0x05, 0x0f, 0xa2, 0xc3
end sample_with_table

// As in glibc, whose unwind entry starts a byte early. Once more with a symbol.
        .cfi_startproc
        .cfi_signal_frame
        .byte 0
        mov $15, %rax
        syscall
        .cfi_endproc
function sample_signal_return
        mov $15, %rax
        syscall
end sample_signal_return

// The same bytes between functions, and inside an instruction.
        .byte 0xb8, GETPID, 0, 0, 0, 0x0f, 0x05, 0x0f, 0xa2, 0xc3
function sample_immediate
        movabs $0xa20f050f310f, %rax
        ret
end sample_immediate
        .globl samples_end
samples_end:

number: .long GETPID

        .section .note.GNU-stack, "", @progbits
