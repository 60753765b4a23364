// A plugin for QEMU 7.2 that logs one call of one function. Its arguments are `entry=ADDRESS` and
// `call=NUMBER`, which is 2 or more. The lines that it logs are:
//
//     J FROM TO     a taken branch; the last one is the call's return
//     L AT ADDRESS  a load that misses the modelled first-level cache
//     S AT ADDRESS  a store that does
//     P AT X Y      a prefetch and its two registers, which program.py has made into a store

#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>

// Debian doesn't ship qemu-plugin.h.
enum { NO_REGISTERS = 0, LOADS_AND_STORES = 3 };
size_t qemu_plugin_tb_n_insns(const void *block);
void *qemu_plugin_tb_get_insn(const void *block, size_t index);
uint64_t qemu_plugin_insn_vaddr(const void *instruction);
const uint32_t *qemu_plugin_insn_haddr(const void *instruction);
bool qemu_plugin_mem_is_store(uint32_t access);
void qemu_plugin_outs(const char *text);
void qemu_plugin_reset(uint64_t id, void (*)(uint64_t));
void qemu_plugin_register_vcpu_tb_trans_cb(uint64_t id, void (*)(uint64_t, void *));
void qemu_plugin_register_vcpu_tb_exec_cb(void *, void (*)(unsigned, void *), int, void *);
void qemu_plugin_register_vcpu_mem_cb(void *, void (*)(unsigned, uint32_t, uint64_t, void *), int,
                                      int, void *);
int qemu_plugin_version = 1;

// 32 KB, with each set's most recent line first.
enum { LINE_BYTES = 64, SETS = 128, WAYS = 4 };
static uint64_t cache[SETS][WAYS];

// `stp X, Y, [sp, #-16]`, which no compiler emits, since nothing below the stack is kept.
static const uint32_t PREFETCH = 0xa93f03e0, PREFETCH_MASK = 0xffff83e0;

static uint64_t entry, calls_left, return_address, last_instruction, guest_base;

#define LOG(...)                                  \
    do {                                          \
        char text[64];                            \
        snprintf(text, sizeof text, __VA_ARGS__); \
        qemu_plugin_outs(text);                   \
    } while (0)

// `span` has the addresses of the block's first and last instructions.
static void on_block(unsigned thread, void *span) {
    uint64_t first = (uint64_t)span >> 32, last = (uint32_t)(uint64_t)span;
    if (thread != 0) return;
    if (return_address) {
        if (first != last_instruction + 4) LOG("J %lx %lx\n", last_instruction, first);
        if (first == return_address) return_address = 0;
    } else if (first == entry && --calls_left == 0) {
        return_address = last_instruction + 4;
    }
    last_instruction = last;
}

static void on_access(unsigned thread, uint32_t access, uint64_t address, void *at) {
    if (thread != 0 || !return_address) return;
    uint64_t line = address / LINE_BYTES, *set = cache[line % SETS];
    int way = 0;
    while (way < WAYS - 1 && set[way] != line) way++;
    if (set[way] != line)
        LOG("%c %lx %lx\n", qemu_plugin_mem_is_store(access) ? 'S' : 'L', (uint64_t)at, address);
    memmove(set + 1, set, way * sizeof *set);
    set[0] = line;
}

// It is called after each half of the pair has been stored, and the stack is aligned to 16.
static void on_prefetch(unsigned thread, uint32_t access, uint64_t address, void *at) {
    if (thread != 0 || !return_address || address % 16 == 0) return;
    const uint64_t *pair = (const uint64_t *)(guest_base + address - 8);
    LOG("P %lx %lx %lx\n", (uint64_t)at, pair[0], pair[1]);
}

static void on_translation(uint64_t id, void *block) {
    uint64_t first = qemu_plugin_insn_vaddr(qemu_plugin_tb_get_insn(block, 0)), at = first;
    for (size_t index = 0; index < qemu_plugin_tb_n_insns(block); index++) {
        void *instruction = qemu_plugin_tb_get_insn(block, index);
        const uint32_t *word = qemu_plugin_insn_haddr(instruction);
        at = qemu_plugin_insn_vaddr(instruction);
        guest_base = (uint64_t)word - at;
        bool is_prefetch = (*word & PREFETCH_MASK) == PREFETCH;
        qemu_plugin_register_vcpu_mem_cb(instruction, is_prefetch ? on_prefetch : on_access,
                                         NO_REGISTERS, LOADS_AND_STORES, (void *)at);
    }
    qemu_plugin_register_vcpu_tb_exec_cb(block, on_block, NO_REGISTERS, (void *)(first << 32 | at));
}

static void watch_everything(uint64_t id) {
    qemu_plugin_register_vcpu_tb_trans_cb(id, on_translation);
}

// A reset drops all translations, so they are made again with their callbacks.
static void on_first_call(unsigned thread, void *id) {
    calls_left--;
    qemu_plugin_reset((uint64_t)id, watch_everything);
}

// Callbacks slow the emulator many times over, so the upkeep before the first call runs without.
static void on_early_translation(uint64_t id, void *block) {
    if (qemu_plugin_insn_vaddr(qemu_plugin_tb_get_insn(block, 0)) == entry)
        qemu_plugin_register_vcpu_tb_exec_cb(block, on_first_call, NO_REGISTERS, (void *)id);
}

int qemu_plugin_install(uint64_t id, const void *info, int count, char **arguments) {
    if (count != 2 || sscanf(arguments[0], "entry=%lx", &entry) != 1) return 1;
    if (sscanf(arguments[1], "call=%lu", &calls_left) != 1) return 1;
    qemu_plugin_register_vcpu_tb_trans_cb(id, on_early_translation);
    return 0;
}
