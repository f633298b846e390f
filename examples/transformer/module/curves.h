// Functions of four floats at once, each within about 1e-6. They use only operations that WebAssembly rounds alike on every processor.
#pragma once

#include "matrix.h"

static inline Floats larger(Floats a, Floats b) { return (Floats)wasm_f32x4_pmax((v128_t)a, (v128_t)b); }
static inline Floats magnitude(Floats x) { return (Floats)wasm_f32x4_abs((v128_t)x); }

// exponential takes x up to 0. It stops falling at e^-30, above where products turn subnormal and slow.
static inline Floats exponential(Floats x) {
  x = larger(x, splat(-30));
  // x is n ln 2 + r. The sum rounds n, and leaves its biased exponent in the lowest bits.
  const Floats shift = splat(12582912 + 127), shifted = x * 1.44269504f + shift, r = x - (shifted - shift) * 0.693147181f;
  Floats series = 1 + r * (1 + r * (1 / 2.f + r * (1 / 6.f + r * (1 / 24.f + r * (1 / 120.f + r * (1 / 720.f))))));
  return series * (Floats)wasm_i32x4_shl((v128_t)shifted, 23);
}

// gelu has erf from Abramowitz and Stegun, 7.1.28.
static inline Floats gelu(Floats x) {
  Floats size = magnitude(x), z = size * 0.707106781f;
  Floats p = 1 + z * (0.0705230784f + z * (0.0422820123f + z * (0.0092705272f + z * (0.0001520143f + z * (0.0002765672f + z * 0.0000430638f)))));
  p *= p, p *= p, p *= p, p *= p;
  return 0.5f * (x + size - size / p);
}

static inline Floats hyperbolic_tangent(Floats x) {
  Floats e = exponential(-2 * magnitude(x));
  return (Floats)wasm_v128_bitselect((v128_t)x, (v128_t)((1 - e) / (1 + e)), wasm_i32x4_splat(INT32_MIN));
}
