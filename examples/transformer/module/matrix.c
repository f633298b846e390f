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

// sum_lanes returns the totals of four vectors.
static Floats sum_lanes(v128_t a, v128_t b, v128_t c, v128_t d) {
  v128_t ab = wasm_i32x4_add(wasm_i32x4_shuffle(a, b, 0, 4, 1, 5), wasm_i32x4_shuffle(a, b, 2, 6, 3, 7));
  v128_t cd = wasm_i32x4_add(wasm_i32x4_shuffle(c, d, 0, 4, 1, 5), wasm_i32x4_shuffle(c, d, 2, 6, 3, 7));
  return (Floats)wasm_f32x4_convert_i32x4(wasm_i32x4_add(wasm_i64x2_shuffle(ab, cd, 0, 2), wasm_i64x2_shuffle(ab, cd, 1, 3)));
}

enum { STEPS = STRIDE / 8 };

void multiply(float *to, int pitch, const Matrix *left, const Matrix *right, const float *bias) {
  const int eights = left->width / 8;
  for (int j = 0; j < right->rows; j += RIGHT_TILE) {
    for (int i = 0; i < left->rows; i += LEFT_TILE) {
      // The sandbox checks a load's bounds unless it has checked a higher offset from the same pointer. So each stride
      // is read backwards, and volatile keeps the compiler to that order.
      const volatile v128_t *a = left->elements + i * eights, *b = right->elements + j * eights;
      v128_t sums[LEFT_TILE][RIGHT_TILE] = {0};
      for (int k = 0; k < eights; k += STEPS, a += STEPS * LEFT_TILE, b += STEPS * RIGHT_TILE) {
#pragma unroll
        for (int step = STEPS - 1; step >= 0; step--) {
          v128_t second = a[step * LEFT_TILE + 1], first = a[step * LEFT_TILE];
#pragma unroll
          for (int n = RIGHT_TILE - 1; n >= 0; n--) {
            v128_t other = b[step * RIGHT_TILE + n];
            sums[0][n] = wasm_i32x4_add(sums[0][n], wasm_i32x4_dot_i16x8(first, other));
            sums[1][n] = wasm_i32x4_add(sums[1][n], wasm_i32x4_dot_i16x8(second, other));
          }
        }
      }
#pragma unroll
      for (int m = 0; m < LEFT_TILE; m++) {
        Floats dots = sum_lanes(sums[m][0], sums[m][1], sums[m][2], sums[m][3]);
        *(Floats *)(to + (i + m) * pitch + j) = dots * *(Floats *)(right->scales + j) * left->scales[i + m] + *(const Floats *)(bias + j);
      }
    }
  }
}
