//go:build !fakecrypto

package bls

/*
#ifndef __BLST_PORTABLE__
#include <cpuid.h>
#include <stdio.h>
#include <stdlib.h>

// The priority puts this check before the constructor of blst, which executes ADX instructions before any Go code runs.
__attribute__((constructor(101))) static void check_processor(void) {
	unsigned int eax, ebx, ecx, edx;
	if (!__get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) || !(ebx & bit_ADX)) {
		fputs("remint: this processor lacks the ADX instructions that a plain `go build` needs: "
			"build with deploy/build-release.sh, or give the virtual machine the CPU model of its host\n", stderr);
		_Exit(1);
	}
}
#endif
*/
import "C"
