gentle.bpf.o: gentle.bpf.c
	clang -target bpf -O2 -g -I/usr/include/x86_64-linux-gnu -c $< -o $@
