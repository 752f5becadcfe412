/* The runtime's memory. The addresses are abi::kCodeAddress and abi::kRuntimeAddress. */
ENTRY(_start)

translation_cache = 0x700080000000; /* translation::kCacheAddress */

PHDRS {
  data PT_LOAD FLAGS(6);
  scratch PT_LOAD FLAGS(6);
  text PT_LOAD FLAGS(5);
  stack PT_GNU_STACK FLAGS(6);
}

SECTIONS {
  .text 0x700038200000 : {
    *(.text.hot .text.hot.*)
    runtime_hot_end = .; /* for test_hot_code.py */
    *(.text .text.*)
  } :text
  .rodata : { *(.rodata .rodata.* .data.rel.ro .data.rel.ro.* .got .got.plt) } :text
  .probes : {
    runtime_probes_begin = .;
    KEEP(*(.probes))
    runtime_probes_end = .;
  } :text
  .init_array : {
    runtime_constructors_begin = .;
    KEEP(*(.init_array .init_array.*))
    runtime_constructors_end = .;
  } :text
  .eh_frame : { KEEP(*(.eh_frame)) } :text
  ASSERT(. <= 0x700038400000, "the code must fit one huge page")

  .data 0x700038080000 : {
    translation_state = .;
    KEEP(*(.data.translation_state))
    *(.data.hot)
    *(.data .data.*)
  } :data
  .bss : { *(.bss .bss.* COMMON) . = ALIGN(4096); } :data

  /* The stacks of the process itself, and of signal handlers. */
  .scratch (NOLOAD) : { *(.scratch) . = ALIGN(4096); } :scratch

  /DISCARD/ : { *(.note.*) *(.comment) }
}
