# SPDX-License-Identifier: GPL-2.0-only
# GCC runs each of its steps through this. Before the assembler's, it makes every straight run of compiled
# instructions add its length to library_instructions. That changes no flag, and the compiler leaves r11 alone.
case $1 in
as | */as | *-as)
	for source; do :; done
	counted=$(mktemp) || exit
	awk '
	function count() {
		if (run)
			printf "\tmovq library_instructions(%%rip), %%r11\n\tleaq %d(%%r11), %%r11\n" \
			       "\tmovq %%r11, library_instructions(%%rip)\n", run
		run = 0
	}
	/^#APP/ { count(); is_inline = 1 }
	/^#NO_APP/ { is_inline = 0 }
	!is_inline && /^\t[a-z]/ { ++run }
	/^\t(j[a-z]+|ret|ud2|\.cfi_endproc|\.size|\.section|\.text)(\t|$)/ || /^\.L[0-9]+:/ { count() }
	{ print }' "$source" >"$counted" && cat "$counted" >"$source" && rm "$counted" || exit
	;;
esac
exec "$@"
