# The build itself is CMake's. These targets install what is missing and call it.
JOBS ?= $(shell nproc)
# Each suite leaves its tests' durations in build/durations/, and prints the longest.
PYTEST = /usr/bin/python3 -m pytest -q --durations=10 --junitxml=build/durations/$@.xml
QUICK := $(addprefix tests/e2e/,$(file <tests/e2e/quick.txt))

.PHONY: all transport-dpdk build-tests run test build-all test-e2e test-faults test-slurm test-counted-linux test-bpf test-sanitized test-address test-threads lint package clean

all:
	@tools/install-packages tools/packages.txt
	@test -f build/build.ninja || cmake -S . -B build -G Ninja
	@cmake --build build -j $(JOBS)

build-tests:
	@tools/install-packages tools/packages.txt tools/packages-test.txt
	@cmake -S . -B build -G Ninja -DSLOWLIGHT_TESTS=ON
	@cmake --build build -j $(JOBS)

transport-dpdk: all
	@tools/install-packages guests/dpdk/packages.txt
	@cmake --build build -j $(JOBS) --target bundled_transport_dpdk

run: all
	@tools/first-run

# The unit tests, and a slice of every feature from end to end.
test: build-tests
	tools/isolated ctest --test-dir build -j $(JOBS) --output-on-failure --output-junit durations/units.xml
	@tools/isolated $(PYTEST) $(QUICK) -n $$(( $(JOBS) / 3 + 2 ))

# What the other tests need: stock programs, and Linux, which is built on all cores so that no test waits for it.
build-all: build-tests
	@tools/install-packages $(wildcard tests/*/*.packages) guests/dpdk/packages.txt
	@cmake --build build -j $(JOBS) --target bundled_transport_dpdk
	build/slowlight kernel examples/kernel-module/experiment.yaml >/dev/null

# The end-to-end tests that `make test` leaves out.
test-e2e: build-all
	@tools/isolated $(PYTEST) tests/e2e $(addprefix --ignore=,$(QUICK)) -n $$(( $(JOBS) / 2 + 1 ))

# Needs root, for namespaces and loop devices. These tests mostly wait, so many run at once.
test-faults: build-all
	$(PYTEST) tests/faults -n $$(( ($(JOBS) + 1) / 2 ))

# Needs root. These wait for Slurm's scheduler and for paced runs, so they are no part of `make test`.
test-slurm: build-tests
	@tools/install-packages tests/slurm/packages.txt
	PYTHONPATH=tests/e2e tools/isolated $(PYTEST) tests/slurm

# The first run builds a second kernel, in 7 core-minutes, so these too are no part of `make test`.
test-counted-linux: build-all
	PYTHONPATH=tests/e2e tools/isolated $(PYTEST) tests/counted_linux

# Likewise, with a third kernel.
test-bpf: build-all
	PYTHONPATH=tests/e2e tools/isolated $(PYTEST) tests/bpf

test-sanitized: test-address test-threads

test-address: build-tests
	tools/sanitize $(JOBS) address,undefined $(sort $(notdir $(patsubst %/,%,$(dir $(wildcard tests/*/*_test.cpp)))))

test-threads: build-tests
	tools/sanitize $(JOBS) thread cluster engine sync transport

lint: build-tests
	@tools/install-packages tools/packages-lint.txt guests/dpdk/packages.txt
	tools/lint

package: all
	cd build && cpack

clean:
	rm -rf build
