# The inner loop of multiply. The sandbox's compiler keeps this order, which needs 12 of its 16 vector registers and two
# checks of bounds for each stride. From C, clang reorders it so that sums are spilled and every load is checked.

# A load is not checked if one at a higher offset from the same pointer has been, so a stride is read backwards.
# Its arguments are the offsets of eight elements of each row: two of left, and four of right.
.macro step l1, l0, r3, r2, r1, r0
  local.get 2
  v128.load \l1
  local.set 13
  local.get 2
  v128.load \l0
  local.set 12
  column \r3, 18, 22
  column \r2, 17, 21
  column \r1, 16, 20
  column \r0, 15, 19
.endm

.macro column offset, upper, lower
  local.get 9
  v128.load \offset
  local.set 14
  accumulate \upper, 12
  accumulate \lower, 13
.endm

.macro accumulate sum, row
  local.get \sum
  local.get 14
  local.get \row
  i32x4.dot_i16x8_s
  i32x4.add
  local.set \sum
.endm

# pair leaves the first two sums, each folded to two lanes, interleaved in the first.
.macro pair first, second
  local.get \first
  local.get \second
  i8x16.shuffle 0, 1, 2, 3, 16, 17, 18, 19, 4, 5, 6, 7, 20, 21, 22, 23
  local.get \first
  local.get \second
  i8x16.shuffle 8, 9, 10, 11, 24, 25, 26, 27, 12, 13, 14, 15, 28, 29, 30, 31
  i32x4.add
  local.set \first
.endm

# finish totals a row's four sums, scales them, adds the bias, and stores them.
.macro finish a, b, c, d
  pair \a, \b
  pair \c, \d
  local.get 0
  local.get \a
  local.get \c
  i8x16.shuffle 0, 1, 2, 3, 4, 5, 6, 7, 16, 17, 18, 19, 20, 21, 22, 23
  local.get \a
  local.get \c
  i8x16.shuffle 8, 9, 10, 11, 12, 13, 14, 15, 24, 25, 26, 27, 28, 29, 30, 31
  i32x4.add
  f32x4.convert_i32x4_s
  local.get 7
  f32x4.mul
  local.get 3
  v128.load32_splat 0
  f32x4.mul
  local.get 8
  f32x4.add
  v128.store 0
  advance 3, 4
  local.get 0
  local.get 1
  i32.add
  local.set 0
.endm

.macro advance variable, by
  local.get \variable
  i32.const \by
  i32.add
  local.set \variable
.endm

# Parameters 0 to 8 are as in matrix.c: to, pitch, left, left_scales, left_tiles, right, strides, right_scales, bias.
# 9 is a place in right, 10 the strides to go, and 11 zero. 12 and 13 are from left, 14 from right, and 15 to 22 the sums.
.globl multiply_tiles
multiply_tiles:
  .functype multiply_tiles (i32, i32, i32, i32, i32, i32, i32, v128, v128) -> ()
  .local i32, i32, v128, v128, v128, v128, v128, v128, v128, v128, v128, v128, v128, v128
  loop
    local.get 5
    local.set 9
    local.get 6
    local.set 10
    .irp sum, 15, 16, 17, 18, 19, 20, 21, 22
      local.get 11
      local.set \sum
    .endr
    loop
      step 112, 96, 240, 224, 208, 192
      step 80, 64, 176, 160, 144, 128
      step 48, 32, 112, 96, 80, 64
      step 16, 0, 48, 32, 16, 0
      advance 2, 128
      advance 9, 256
      advance 10, -1
      local.get 10
      br_if 0
    end_loop
    finish 15, 16, 17, 18
    finish 19, 20, 21, 22
    advance 4, -1
    local.get 4
    br_if 0
  end_loop
  end_function
