//go:build nvml

package filler

/*
#cgo LDFLAGS: -ldl
#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum { MULTIPROCESSOR_COUNT = 16, BLOCKING_SYNC = 4, THREADS = 512, NO_DEVICE = 100, NO_SYMBOL = -1 };

// card is one card's kernel. failed names the last call that was made.
typedef struct {
	void *library, *context, *function;
	int device, multiprocessors;
	const char *failed;
} card;

// CALL calls a function of the driver, and returns from its caller if that fails.
#define CALL(name, types, ...) do { \
	int (*call) types = dlsym(c->library, c->failed = #name); \
	int status = call ? call(__VA_ARGS__) : NO_SYMBOL; \
	if (status) return status; \
} while (0)

static int find(card *c, const char *uuid) {
	int count;
	char its[16];
	CALL(cuInit, (unsigned), 0);
	CALL(cuDeviceGetCount, (int *), &count);
	for (int i = 0; i < count; i++) {
		CALL(cuDeviceGet, (int *, int), &c->device, i);
		CALL(cuDeviceGetUuid, (char *, int), its, c->device);
		if (!memcmp(its, uuid, sizeof its)) return 0;
	}
	return NO_DEVICE;
}

static int load(card *c, const char *ptx) {
	void *module;
	CALL(cuDeviceGetAttribute, (int *, int, int), &c->multiprocessors, MULTIPROCESSOR_COUNT, c->device);
	// Without BLOCKING_SYNC, waiting for a kernel would keep a processor busy.
	CALL(cuCtxCreate_v2, (void **, unsigned, int), &c->context, BLOCKING_SYNC, c->device);
	CALL(cuModuleLoadData, (void **, const void *), &module, ptx);
	CALL(cuModuleGetFunction, (void **, void *, const char *), &c->function, module, "burn");
	return 0;
}

static int burn(card *c, uint32_t burst, uint32_t cycle, uint32_t length) {
	uint64_t sink = 0;
	void *arguments[] = {&burst, &cycle, &length, &sink};
	CALL(cuLaunchKernel, (void *, unsigned, unsigned, unsigned, unsigned, unsigned, unsigned, unsigned, void *, void **, void **),
		c->function, c->multiprocessors, 1, 1, THREADS, 1, 1, 0, NULL, arguments, NULL);
	CALL(cuStreamSynchronize, (void *), NULL);
	return 0;
}

static int unload(card *c) {
	if (c->context) CALL(cuCtxDestroy_v2, (void *), c->context);
	return 0;
}
*/
import "C"

import (
	_ "embed"
	"encoding/hex"
	"fmt"
	"strings"
	"unsafe"
)

// Driver is the library that comes with NVIDIA's driver. No CUDA toolkit is needed.
const Driver = "libcuda.so.1"

//go:embed burn.ptx
var ptx string

type cuda struct{ card C.card }

// CUDA is a card as the CUDA driver has it.
type CUDA struct {
	// Library is the driver's, and UUID the card's as NVML writes it.
	Library, UUID string
}

// Prepare starts the driver, which takes the longest. Open reports any failure.
func (c CUDA) Prepare() { _, _ = c.find() }

func (c CUDA) find() (*cuda, error) {
	id, err := hex.DecodeString(strings.ReplaceAll(strings.TrimPrefix(c.UUID, "GPU-"), "-", ""))
	if err != nil || len(id) != 16 {
		return nil, fmt.Errorf("%q is not a card's UUID", c.UUID)
	}
	path := C.CString(c.Library)
	defer C.free(unsafe.Pointer(path))
	k := new(cuda)
	k.card.library = C.dlopen(path, C.RTLD_NOW)
	if k.card.library == nil {
		return nil, fmt.Errorf("load the CUDA driver: %s", C.GoString(C.dlerror()))
	}
	return k, k.check(C.find(&k.card, (*C.char)(unsafe.Pointer(&id[0])))) //nolint:gocritic // it sees the pointer check that cgo generates
}

// Open implements [Card].
func (c CUDA) Open() (Kernel, error) {
	k, err := c.find()
	if err != nil {
		return nil, fmt.Errorf("load the filler kernel onto %s: %w", c.UUID, err)
	}
	source := C.CString(ptx)
	defer C.free(unsafe.Pointer(source))
	if err := k.check(C.load(&k.card, source)); err != nil { //nolint:gocritic // it sees the pointer check that cgo generates
		k.Close()
		return nil, fmt.Errorf("load the filler kernel onto %s: %w", c.UUID, err)
	}
	return k, nil
}

func (k *cuda) Burn(duty float64) error {
	burst := C.uint32_t(duty * float64(cycle))
	return k.check(C.burn(&k.card, burst, C.uint32_t(cycle), C.uint32_t(launch))) //nolint:gocritic // it sees the pointer check that cgo generates
}

func (k *cuda) Close() { C.unload(&k.card) } //nolint:gocritic // it sees the pointer check that cgo generates

func (k *cuda) check(status C.int) error {
	switch status {
	case 0:
		return nil
	case C.NO_SYMBOL:
		return fmt.Errorf("the CUDA driver has no %s", C.GoString(k.card.failed))
	case C.NO_DEVICE:
		return fmt.Errorf("CUDA does not see the card (error %d)", status)
	}
	return fmt.Errorf("%s: CUDA error %d", C.GoString(k.card.failed), status)
}
