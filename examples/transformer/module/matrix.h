// Products of matrices, which are nearly all of a transformer's work.
//
// WebAssembly multiplies four floats at once, but eight 16-bit integers. So each row is scaled to a length just
// under 2^15 and rounded. Its elements then fit in 16 bits, and by the Cauchy-Schwarz inequality the dot product of
// any two rows fits in 32. Sums of integers are also exact, whatever their order.
#pragma once

#include <stdint.h>
#include <wasm_simd128.h>

typedef float Floats __attribute__((vector_size(16)));

// A product is made in tiles, of LEFT_TILE rows of one matrix by RIGHT_TILE of the other. A row's width is a multiple of STRIDE.
enum { LEFT_TILE = 2, RIGHT_TILE = 4, STRIDE = 32 };

// A Matrix has its rows in tiles. Within one, they take turns of eight elements, in the order in which they are read.
typedef struct {
  v128_t *elements;
  float *scales;
  int rows, width;
} Matrix;

static inline Floats splat(float x) { return (Floats){x, x, x, x}; }
static inline float total(Floats x) { return (x[0] + x[1]) + (x[2] + x[3]); }

// quantize fills a matrix from rows that lie pitch floats apart. Their count is a multiple of tile.
void quantize(Matrix *to, int tile, const float *from, int rows, int width, int pitch);

// multiply sets to[i * pitch + j] to the dot product of left's row i and right's row j, plus bias[j].
void multiply(float *to, int pitch, const Matrix *left, const Matrix *right, const float *bias);
