// The report's fixed parts, as C strings.
.macro embed name, files:vararg
  .globl \name
\name:
  .irp file, \files
    .incbin "\file"
  .endr
  .byte 0
.endm

.section .rodata
embed slowlight_report_head, head.html
embed slowlight_report_script, figure.js, flows.js, time.js, trends.js, story.js, report.js, browser.js
embed slowlight_report_file_script, lowered.js
embed slowlight_report_plotly, plotly.base64

.section .note.GNU-stack, "", @progbits
