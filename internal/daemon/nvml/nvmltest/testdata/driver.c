// A stand-in for both libnvidia-ml.so.1 and libcuda.so.1. Its NVML half is compiled
// against NVML's own header. The cards live in the file that STAND_IN_CARDS names,
// so that a test and every process that it starts see the same ones.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "nvml.h"

// The fields are those of nvmltest.Card, in order.
struct nvmlDevice_st {
	volatile unsigned limit_mw, wants_w, lost, hung, deaf, write_ms, xid, mig, module, persistent;
	volatile unsigned smoothing_life, smoothing, floor_percent, no_cuda, launches, pid;
	volatile unsigned ramp_up, ramp_down, hysteresis_ms, smoothing_calls, preset;
	volatile unsigned least_w, bmc_w, recovery, renumbered, ramps_in_watts, context, reads, renders;
	volatile unsigned earlier_mw, written_ms, burst_us, burnt_ms;
	volatile unsigned counted_ms, counted_mj[2], worked_ms;
};
typedef struct nvmlDevice_st card;

enum { CARDS = 8, LOWEST_MW = 200000, PEAK_MW = 700000 };
enum { DELAY_MS = 40, REFRESH_MS = 50 };  // until a limit acts, and between readings
enum { BURN_W = 500, CYCLE_US = 5000 };   // what the filler adds if it never pauses
enum { IDLE_W = 70 };
enum { LOADED_W = 650 };                  // the draw while the load's file exists

static card *cards;
static char load[4096];

#define CARD(device) (*(card **)&(device))
#define ENTER(device) \
	card *c = CARD(device); \
	while (c->hung) usleep(1000); \
	__sync_fetch_and_add(&c->reads, 1); \
	if (c->lost) return NVML_ERROR_GPU_IS_LOST

static unsigned now_ms(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

static void block_us(long us) {
	for (struct timespec left = {us / 1000000, us % 1000000 * 1000}; nanosleep(&left, &left);) {}
}

static unsigned in_effect_mw(card *c) {
	unsigned mw = now_ms() - c->written_ms < DELAY_MS ? c->earlier_mw : c->limit_mw;
	return c->bmc_w && 1000 * c->bmc_w < mw ? 1000 * c->bmc_w : mw;
}

static unsigned natural_mw(card *c) { return 1000 * (access(load, F_OK) ? c->wants_w : LOADED_W); }

static int limited(card *c) { return !c->deaf && natural_mw(c) > in_effect_mw(c); }

static unsigned draw_mw(card *c) {
	unsigned mw = natural_mw(c), limit = in_effect_mw(c);
	if (now_ms() - c->burnt_ms < 100) mw += 1000 * BURN_W / CYCLE_US * c->burst_us;
	// The smoothing circuit keeps its floor only while there is work, and for its hysteresis after.
	if (mw > 1000 * IDLE_W) c->worked_ms = now_ms();
	int holds = c->smoothing && (mw > 1000 * IDLE_W || now_ms() - c->worked_ms < c->hysteresis_ms);
	if (holds && mw < limit / 100 * c->floor_percent) mw = limit / 100 * c->floor_percent;
	if (!c->deaf && mw > limit) mw = limit;
	if (mw < 1000 * c->least_w) mw = 1000 * c->least_w;
	return mw + now_ms() / REFRESH_MS * 7919 % 1000;  // under a watt of noise
}

nvmlReturn_t nvmlInit_v2(void) {
	const char *path = getenv("STAND_IN_CARDS");
	int fd = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
	if (fd < 0) return NVML_ERROR_DRIVER_NOT_LOADED;
	cards = mmap(0, CARDS * sizeof(card), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	close(fd);
	snprintf(load, sizeof load, "%s.load", path);
	return NVML_SUCCESS;
}

const char *nvmlErrorString(nvmlReturn_t status) {
	switch (status) {
	case NVML_ERROR_INVALID_ARGUMENT: return "Invalid Argument";
	case NVML_ERROR_GPU_IS_LOST: return "GPU is lost";
	case NVML_ERROR_NOT_SUPPORTED: return "Not Supported";
	default: return "Unknown Error";
	}
}

nvmlReturn_t nvmlDeviceGetCount_v2(unsigned *count) {
	*count = CARDS;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceGetHandleByIndex_v2(unsigned index, nvmlDevice_t *device) {
	CARD(*device) = &cards[index];
	ENTER(*device);
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceGetName(nvmlDevice_t device, char *name, unsigned length) {
	snprintf(name, length, "NVIDIA H100 PCIe");
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceGetUUID(nvmlDevice_t device, char *uuid, unsigned length) {
	ENTER(device);
	snprintf(uuid, length, "GPU-00000000-0000-0000-0000-00000000000%d", (int)(c - cards));
	return NVML_SUCCESS;
}

// The minor numbers are not the indexes, as on some real machines.
nvmlReturn_t nvmlDeviceGetMinorNumber(nvmlDevice_t device, unsigned *minor) {
	ENTER(device);
	*minor = (unsigned)(c - cards) ^ 2;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceGetMigMode(nvmlDevice_t device, unsigned *current, unsigned *pending) {
	ENTER(device);
	*current = *pending = c->mig ? NVML_DEVICE_MIG_ENABLE : NVML_DEVICE_MIG_DISABLE;
	return NVML_SUCCESS;
}

// A card that wants more than its idle draw is busy, and has a GiB in use for each 10 W.
nvmlReturn_t nvmlDeviceGetUtilizationRates(nvmlDevice_t device, nvmlUtilization_t *rates) {
	ENTER(device);
	rates->gpu = rates->memory = natural_mw(c) > 1000 * IDLE_W ? 97 : 0;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceGetMemoryInfo(nvmlDevice_t device, nvmlMemory_t *memory) {
	ENTER(device);
	memory->total = 80ULL << 30;
	memory->used = (unsigned long long)(natural_mw(c) / 10000) << 30;
	memory->free = memory->total - memory->used;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceSetPersistenceMode(nvmlDevice_t device, nvmlEnableState_t mode) {
	ENTER(device);
	c->persistent = mode == NVML_FEATURE_ENABLED;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceGetComputeRunningProcesses_v3(nvmlDevice_t device, unsigned *count, nvmlProcessInfo_t *infos) {
	ENTER(device);
	unsigned pid = c->pid, room = *count;
	*count = pid && kill(pid, 0) == 0;
	if (*count > room) return NVML_ERROR_INSUFFICIENT_SIZE;
	if (*count) infos[0] = (nvmlProcessInfo_t){.pid = pid};
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceGetGraphicsRunningProcesses_v3(nvmlDevice_t device, unsigned *count, nvmlProcessInfo_t *infos) {
	ENTER(device);
	unsigned room = *count;
	*count = c->renders;
	if (*count > room) return NVML_ERROR_INSUFFICIENT_SIZE;
	if (*count) infos[0] = (nvmlProcessInfo_t){.pid = 1};
	return NVML_SUCCESS;
}

// A module answers none of the calls that have no scope.
#define ENTER_PLAIN(device) \
	ENTER(device); \
	if (c->module) return NVML_ERROR_NOT_SUPPORTED

nvmlReturn_t nvmlDeviceGetPowerManagementLimitConstraints(nvmlDevice_t device, unsigned *low, unsigned *high) {
	ENTER_PLAIN(device);
	*low = LOWEST_MW, *high = PEAK_MW;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceGetPowerManagementDefaultLimit(nvmlDevice_t device, unsigned *limit) {
	ENTER_PLAIN(device);
	*limit = PEAK_MW;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceGetPowerManagementLimit(nvmlDevice_t device, unsigned *limit) {
	ENTER_PLAIN(device);
	*limit = c->limit_mw;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceGetEnforcedPowerLimit(nvmlDevice_t device, unsigned *limit) {
	ENTER_PLAIN(device);
	*limit = in_effect_mw(c);
	return NVML_SUCCESS;
}

static nvmlReturn_t set_limit(card *c, unsigned limit) {
	if (limit < LOWEST_MW || limit > PEAK_MW) return NVML_ERROR_INVALID_ARGUMENT;
	block_us(1000L * c->write_ms);
	c->earlier_mw = in_effect_mw(c), c->written_ms = now_ms(), c->limit_mw = limit;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDeviceSetPowerManagementLimit(nvmlDevice_t device, unsigned limit) {
	ENTER_PLAIN(device);
	return set_limit(c, limit);
}

nvmlReturn_t nvmlDeviceSetPowerManagementLimit_v2(nvmlDevice_t device, nvmlPowerValue_v2_t *value) {
	ENTER(device);
	if (value->version != nvmlPowerValue_v2) return NVML_ERROR_ARGUMENT_VERSION_MISMATCH;
	if (value->powerScope != c->module) return NVML_ERROR_NOT_SUPPORTED;
	return set_limit(c, value->powerValueMw);
}

nvmlReturn_t nvmlDeviceGetCurrentClocksEventReasons(nvmlDevice_t device, unsigned long long *reasons) {
	ENTER(device);
	*reasons = limited(c) ? nvmlClocksEventReasonSwPowerCap : nvmlClocksEventReasonNone;
	return NVML_SUCCESS;
}

// The card is taken to have drawn as it does now since it was last asked. The count is in two halves, to keep the card's alignment.
static unsigned long long energy_mj(card *c) {
	unsigned now = now_ms(), last = c->counted_ms;
	unsigned long long mj = (unsigned long long)c->counted_mj[1] << 32 | c->counted_mj[0];
	mj += last && (int)(now - last) > 0 ? 1ULL * (now - last) * draw_mw(c) / 1000 : 1;
	c->counted_ms = now, c->counted_mj[0] = mj, c->counted_mj[1] = mj >> 32;
	return mj;
}

static nvmlReturn_t read_field(card *c, nvmlFieldValue_t *f) {
	unsigned *value = &f->value.uiVal;
	f->valueType = NVML_VALUE_TYPE_UNSIGNED_INT;
	// A driver that begins the fields of power smoothing five later has counts of slowdowns in their place.
	unsigned id = f->fieldId;
	if (c->renumbered && id >= NVML_FI_PWR_SMOOTHING_ENABLED && (id -= 5) < NVML_FI_PWR_SMOOTHING_ENABLED) return *value = 0, NVML_SUCCESS;
	// The scope of a preset's field names the preset. Only the last one is kept here.
	int of_preset = id >= NVML_FI_PWR_SMOOTHING_PROFILE_PERCENT_TMP_FLOOR && id <= NVML_FI_PWR_SMOOTHING_PROFILE_RAMP_DOWN_HYST_VAL;
	unsigned scope = of_preset ? NVML_POWER_SMOOTHING_MAX_NUM_PROFILES - 1 : c->module ? NVML_POWER_SCOPE_MODULE : NVML_POWER_SCOPE_GPU;
	if (f->scopeId != scope) return NVML_ERROR_NOT_SUPPORTED;
	switch (id) {
	case NVML_FI_DEV_POWER_INSTANT: *value = draw_mw(c); return NVML_SUCCESS;
	case NVML_FI_DEV_TOTAL_ENERGY_CONSUMPTION:
		f->valueType = NVML_VALUE_TYPE_UNSIGNED_LONG_LONG, f->value.ullVal = energy_mj(c);
		return NVML_SUCCESS;
	case NVML_FI_DEV_GET_GPU_RECOVERY_ACTION: *value = c->recovery; return c->recovery == ~0u ? NVML_ERROR_NOT_SUPPORTED : NVML_SUCCESS;
	case NVML_FI_DEV_POWER_CURRENT_LIMIT: *value = in_effect_mw(c); return NVML_SUCCESS;
	case NVML_FI_DEV_POWER_MIN_LIMIT: *value = LOWEST_MW; return NVML_SUCCESS;
	case NVML_FI_DEV_POWER_DEFAULT_LIMIT: *value = PEAK_MW; return NVML_SUCCESS;
	case NVML_FI_DEV_POWER_REQUESTED_LIMIT: *value = c->limit_mw; return NVML_SUCCESS;
	}
	if (!c->smoothing_life) return NVML_ERROR_NOT_SUPPORTED;
	switch (id) {
	case NVML_FI_PWR_SMOOTHING_ENABLED: *value = c->smoothing; return NVML_SUCCESS;
	case NVML_FI_PWR_SMOOTHING_MAX_NUM_PRESET_PROFILES: *value = NVML_POWER_SMOOTHING_MAX_NUM_PROFILES; return NVML_SUCCESS;
	case NVML_FI_PWR_SMOOTHING_ACTIVE_PRESET_PROFILE: *value = c->preset; return NVML_SUCCESS;
	case NVML_FI_PWR_SMOOTHING_PROFILE_PERCENT_TMP_FLOOR: *value = c->floor_percent; return NVML_SUCCESS;
	case NVML_FI_PWR_SMOOTHING_PROFILE_RAMP_UP_RATE: *value = c->ramp_up; return NVML_SUCCESS;
	case NVML_FI_PWR_SMOOTHING_PROFILE_RAMP_DOWN_RATE: *value = c->ramp_down; return NVML_SUCCESS;
	case NVML_FI_PWR_SMOOTHING_PROFILE_RAMP_DOWN_HYST_VAL: *value = c->hysteresis_ms; return NVML_SUCCESS;
	case NVML_FI_PWR_SMOOTHING_APPLIED_TMP_CEIL: *value = c->limit_mw / 1000; return NVML_SUCCESS;
	case NVML_FI_PWR_SMOOTHING_MIN_PERCENT_TMP_FLOOR_SETTING: *value = 0; return NVML_SUCCESS;
	case NVML_FI_PWR_SMOOTHING_MAX_PERCENT_TMP_FLOOR_SETTING: *value = 90; return NVML_SUCCESS;
	case NVML_FI_PWR_SMOOTHING_HW_CIRCUITRY_PERCENT_LIFETIME_REMAINING:
		f->valueType = NVML_VALUE_TYPE_DOUBLE, f->value.dVal = c->smoothing_life;
		return NVML_SUCCESS;
	}
	return NVML_ERROR_NOT_SUPPORTED;
}

nvmlReturn_t nvmlDeviceGetFieldValues(nvmlDevice_t device, int count, nvmlFieldValue_t *fields) {
	ENTER(device);
	c->smoothing_calls += fields[0].fieldId >= NVML_FI_PWR_SMOOTHING_ENABLED;
	for (int i = 0; i < count; i++) fields[i].nvmlReturn = read_field(c, &fields[i]);
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDevicePowerSmoothingUpdatePresetProfileParam(nvmlDevice_t device, nvmlPowerSmoothingProfile_t *p) {
	ENTER(device);
	if (p->version != nvmlPowerSmoothingProfile_v1) return NVML_ERROR_ARGUMENT_VERSION_MISMATCH;
	c->smoothing_calls++;
	double ramp = c->ramps_in_watts ? 1000 * p->value : p->value;
	if (ramp > 4e9) ramp = 4e9;
	switch (p->paramId) {
	case NVML_POWER_SMOOTHING_PROFILE_PARAM_RAMP_UP_RATE: c->ramp_up = ramp; return NVML_SUCCESS;
	case NVML_POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_RATE: c->ramp_down = ramp; return NVML_SUCCESS;
	case NVML_POWER_SMOOTHING_PROFILE_PARAM_RAMP_DOWN_HYSTERESIS: c->hysteresis_ms = p->value; return NVML_SUCCESS;
	}
	if (p->paramId != NVML_POWER_SMOOTHING_PROFILE_PARAM_PERCENT_TMP_FLOOR || p->value > 90) return NVML_ERROR_INVALID_ARGUMENT;
	c->floor_percent = p->value + 0.5;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlDevicePowerSmoothingActivatePresetProfile(nvmlDevice_t device, nvmlPowerSmoothingProfile_t *p) {
	ENTER(device);
	c->smoothing_calls++;
	c->preset = p->profileId;
	return p->profileId < NVML_POWER_SMOOTHING_MAX_NUM_PROFILES ? NVML_SUCCESS : NVML_ERROR_INVALID_ARGUMENT;
}

nvmlReturn_t nvmlDevicePowerSmoothingSetState(nvmlDevice_t device, nvmlPowerSmoothingState_t *state) {
	ENTER(device);
	if (state->version != nvmlPowerSmoothingState_v1) return NVML_ERROR_ARGUMENT_VERSION_MISMATCH;
	if (!c->smoothing_life) return NVML_ERROR_NOT_SUPPORTED;
	c->smoothing_calls++;
	c->smoothing = state->state == NVML_FEATURE_ENABLED, c->worked_ms = now_ms();
	return NVML_SUCCESS;
}

static volatile int registered[CARDS];

nvmlReturn_t nvmlEventSetCreate(nvmlEventSet_t *set) { return NVML_SUCCESS; }

nvmlReturn_t nvmlDeviceRegisterEvents(nvmlDevice_t device, unsigned long long types, nvmlEventSet_t set) {
	ENTER(device);
	registered[c - cards] = types == nvmlEventTypeXidCriticalError;
	return NVML_SUCCESS;
}

nvmlReturn_t nvmlEventSetWait_v2(nvmlEventSet_t set, nvmlEventData_t *data, unsigned timeout_ms) {
	for (int i = 0; i < CARDS; i++) {
		if (!registered[i] || !cards[i].xid) continue;
		CARD(data->device) = &cards[i];
		data->eventType = nvmlEventTypeXidCriticalError, data->eventData = cards[i].xid;
		cards[i].xid = 0;
		return NVML_SUCCESS;
	}
	block_us(20000);
	return NVML_ERROR_TIMEOUT;
}

// CUDA numbers the cards backward here, so only their UUIDs can match them up.
enum { CUDA_INVALID = 1, CUDA_INVALID_CONTEXT = 201, CUDA_INVALID_PTX = 218 };
static __thread card *context;
static __thread long pending_us;

int cuInit(unsigned flags) { return 0; }
int cuDeviceGetCount(int *count) { return *count = CARDS, 0; }
int cuDeviceGet(int *device, int ordinal) { return *device = CARDS - 1 - ordinal, 0; }
int cuDeviceGetUuid(char *uuid, int device) { return memset(uuid, 0, 16), uuid[15] = device, 0; }
int cuDeviceGetAttribute(int *value, int attribute, int device) { return *value = 132, 0; }
int cuCtxCreate_v2(void **made, unsigned flags, int device) { return *made = context = &cards[device], context->context = getpid(), 0; }
int cuCtxDestroy_v2(void *ended) { return context->context = 0, context = NULL, 0; }
int cuModuleLoadData(void **module, const char *ptx) { return strstr(ptx, ".entry burn") && !context->no_cuda ? 0 : CUDA_INVALID_PTX; }
int cuModuleGetFunction(void **function, void *module, const char *name) { return strcmp(name, "burn") ? CUDA_INVALID : 0; }

int cuLaunchKernel(void *function, unsigned x, unsigned y, unsigned z, unsigned tx, unsigned ty, unsigned tz, unsigned shared, void *stream,
                   void **arguments, void **extra) {
	if (!context) return CUDA_INVALID_CONTEXT;
	context->burst_us = *(unsigned *)arguments[0] / 1000;
	pending_us = *(unsigned *)arguments[2] / 1000;
	context->burnt_ms = now_ms(), context->launches++;
	return 0;
}

int cuStreamSynchronize(void *stream) { return block_us(pending_us), 0; }
