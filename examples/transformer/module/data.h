// The module's memory, and the arrays in its data.
#pragma once

#include <stdint.h>

typedef struct {
  const uint8_t *at;
  uint32_t size;
} Bytes;

// fail ends the module, with a reason that `capline try` shows.
_Noreturn void fail(const char *reason);

// allocate returns zeroed memory, which is never freed.
void *allocate(uint32_t size);

// open_data maps the data. The next two then return its arrays, in the order in which convert.py wrote them.
void open_data(void);
Bytes next_bytes(void);
const void *next_array(uint32_t size);
