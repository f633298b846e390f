#include "matrix.h"

// ROW_LENGTH leaves room for rounding.
static const float ROW_LENGTH = 32760;

// round_to_integers leaves each in its lane. Adding 1.5 * 2^23 puts it in a float's lowest bits, in far fewer
// instructions than a conversion that must saturate.
static v128_t round_to_integers(Floats x) {
  const Floats shift = splat(12582912);
  return wasm_i32x4_sub((v128_t)(x + shift), (v128_t)shift);
}

void quantize(Matrix *to, int tile, const float *from, int rows, int width, int pitch) {
  to->rows = rows, to->width = width;
  for (int row = 0; row < rows; row++) {
    const Floats *x = (const Floats *)(from + row * pitch);
    Floats even = {0}, odd = {0};
    for (int i = 0; i < width / 4; i += 2) even += x[i] * x[i], odd += x[i + 1] * x[i + 1];
    to->scales[row] = __builtin_sqrtf(total(even + odd) + 1e-30f) / ROW_LENGTH;
    Floats factor = splat(1 / to->scales[row]);
    v128_t *out = to->elements + row / tile * tile * (width / 8) + row % tile;
    for (int i = 0; i < width / 4; i += 2, out += tile)
      *out = wasm_i16x8_narrow_i32x4(round_to_integers(x[i] * factor), round_to_integers(x[i + 1] * factor));
  }
}

// multiply_tiles, in tiles.s, multiplies each tile of left by one of right. Its pitch is in bytes.
void multiply_tiles(float *to, int pitch, const v128_t *left, const float *left_scales, int left_tiles,
                    const v128_t *right, int strides, Floats right_scales, Floats bias);

void multiply(float *to, int pitch, const Matrix *left, const Matrix *right, const float *bias) {
  for (int j = 0; j < right->rows; j += RIGHT_TILE)
    multiply_tiles(to + j, pitch * sizeof(float), left->elements, left->scales, left->rows / LEFT_TILE,
                   right->elements + j * (right->width / 8), right->width / STRIDE, *(Floats *)(right->scales + j), *(const Floats *)(bias + j));
}
