#include "data.h"

#define IMPORT(name) __attribute__((import_module("capline"), import_name(#name)))
IMPORT(data_size) uint32_t data_size(void);
IMPORT(read_data) void read_data(void *to);

// Each array follows a header that begins with its size, and is padded to a multiple of the header's length.
enum { PAGE = 65536, HEADER = 16 };

static Bytes unread;

void *allocate(uint32_t size) {
  intptr_t page = __builtin_wasm_memory_grow(0, size / PAGE + 1);
  if (page < 0) fail("it needs a larger --function-memory");
  return (void *)((uintptr_t)page * PAGE);
}

void open_data(void) {
  void *room = allocate(data_size());
  read_data(room);
  unread = (Bytes){room, data_size()};
}

static const char foreign[] = "its data is not a whole file from convert.py";

Bytes next_bytes(void) {
  if (unread.size < HEADER || unread.size % HEADER != 0) fail(foreign);
  Bytes array = {unread.at + HEADER, *(const uint32_t *)unread.at};
  if (array.size > unread.size - HEADER) fail(foreign);
  uint32_t taken = HEADER + (array.size + HEADER - 1) / HEADER * HEADER;
  unread = (Bytes){unread.at + taken, unread.size - taken};
  return array;
}

const void *next_array(uint32_t size) {
  Bytes array = next_bytes();
  if (array.size != size) fail(foreign);
  return array.at;
}
