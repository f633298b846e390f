;; The function of a drill's jobs that have result_bytes. A document's record is a letter, and a vector whose length and numbers follow from its hash.
;; It has no data section: embedder.go appends one, which fills the memory from 1024 to 3072.
;; The lines that are marked "with data" are only in embed_data.wasm.
(module
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  ;; with data: (import "capline_tensor_1" "read" (func $read_data (param i32 i32 i64)))

  ;; A call's buffer is at 0 and its count at 8, a length at 12, and three numbers at 16. At 1024 are 256 counts of numbers, at 2048 the digits of base64,
  ;; at 2112 the start and end of a line, and at 2128 the description's length and text. Scratch is from 4096.
  (memory (export "memory") 1)
  (global $state (mut i64) (i64.const 0))

  (func $read (param $to i32) (param $size i32) (result i32)
    (i32.store (i32.const 0) (local.get $to))
    (i32.store (i32.const 4) (local.get $size))
    (drop (call $fd_read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8)))
    (i32.load (i32.const 8)))

  (func $print (param $from i32) (param $size i32)
    (i32.store (i32.const 0) (local.get $from))
    (i32.store (i32.const 4) (local.get $size))
    (drop (call $fd_write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8))))

  (func $least (param $a i32) (param $b i32) (result i32)
    (select (local.get $a) (local.get $b) (i32.lt_u (local.get $a) (local.get $b))))

  (func $stir (param $byte i64) (result i32)
    (global.set $state (i64.add (i64.const 1442695040888963407)
      (i64.mul (i64.const 6364136223846793005) (i64.xor (global.get $state) (local.get $byte)))))
    (i32.wrap_i64 (i64.shr_u (global.get $state) (i64.const 32))))

  (func $hash (param $left i32) (local $got i32) (local $i i32)
    (global.set $state (i64.const 0))
    ;; with data: (call $read_data (i32.const 16) (i32.const 8) (i64.const 0))
    ;; with data: (global.set $state (i64.load (i32.const 16)))
    (loop $blocks
      (if (i32.eqz (local.get $left)) (then (return)))
      (local.set $got (call $read (i32.const 4096) (call $least (local.get $left) (i32.const 4096))))
      (local.set $left (i32.sub (local.get $left) (local.get $got)))
      (local.set $i (i32.const 0))
      (loop $bytes
        (drop (call $stir (i64.load8_u offset=4096 (local.get $i))))
        (br_if $bytes (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (local.get $got))))
      (br $blocks)))

  ;; A number has either sign, and lies between 2^-7 and 2^-3, as an embedding's do.
  (func $number (result i32)
    (i32.or (i32.const 0x3c000000) (i32.and (i32.const 0x81ffffff) (call $stir (i64.const 0)))))

  (func $base64 (param $from i32) (param $to i32) (local $bits i32)
    (local.set $bits (i32.or (i32.or (i32.shl (i32.load8_u (local.get $from)) (i32.const 16))
      (i32.shl (i32.load8_u offset=1 (local.get $from)) (i32.const 8))) (i32.load8_u offset=2 (local.get $from))))
    (i32.store8 offset=0 (local.get $to) (i32.load8_u offset=2048 (i32.shr_u (local.get $bits) (i32.const 18))))
    (i32.store8 offset=1 (local.get $to) (i32.load8_u offset=2048 (i32.and (i32.const 63) (i32.shr_u (local.get $bits) (i32.const 12)))))
    (i32.store8 offset=2 (local.get $to) (i32.load8_u offset=2048 (i32.and (i32.const 63) (i32.shr_u (local.get $bits) (i32.const 6)))))
    (i32.store8 offset=3 (local.get $to) (i32.load8_u offset=2048 (i32.and (i32.const 63) (local.get $bits)))))

  ;; Three numbers are sixteen digits, so a count that is a multiple of three needs no padding.
  (func $vector (param $left i32) (local $to i32)
    (local.set $to (i32.const 4096))
    (loop $triples
      (i32.store (i32.const 16) (call $number))
      (i32.store (i32.const 20) (call $number))
      (i32.store (i32.const 24) (call $number))
      (call $base64 (i32.const 16) (local.get $to))
      (call $base64 (i32.const 19) (i32.add (local.get $to) (i32.const 4)))
      (call $base64 (i32.const 22) (i32.add (local.get $to) (i32.const 8)))
      (call $base64 (i32.const 25) (i32.add (local.get $to) (i32.const 12)))
      (local.set $to (i32.add (local.get $to) (i32.const 16)))
      (local.set $left (i32.sub (local.get $left) (i32.const 3)))
      (if (i32.or (i32.eqz (local.get $left)) (i32.eq (local.get $to) (i32.const 8192))) (then
        (call $print (i32.const 4096) (i32.sub (local.get $to) (i32.const 4096)))
        (local.set $to (i32.const 4096))))
      (br_if $triples (local.get $left))))

  ;; with data: (func (export "_initialize"))

  (func (export "describe") (call $print (i32.const 2132) (i32.load (i32.const 2128))))

  (func (export "run")
    (loop $documents
      (if (i32.eqz (call $read (i32.const 12) (i32.const 4))) (then (return)))
      (call $hash (i32.load (i32.const 12)))
      (i32.store8 (i32.const 2114) (i32.add (i32.const 97) (i32.shr_u (call $stir (i64.const 0)) (i32.const 30))))
      (call $print (i32.const 2112) (i32.const 6))
      (call $vector (i32.load offset=1024 (i32.shl (i32.shr_u (call $stir (i64.const 0)) (i32.const 24)) (i32.const 2))))
      (call $print (i32.const 2118) (i32.const 3))
      (br $documents))))
