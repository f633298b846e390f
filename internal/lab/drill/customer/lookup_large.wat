;; lookup.wat for data that is too large for a module's memory. It reads the byte through the tensor operations.
(module
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "capline_tensor_1" "data_size" (func $data_size (result i64)))
  (import "capline_tensor_1" "read" (func $read_data (param i32 i32 i64)))

  ;; The first page has a call's buffer at 0 and its count at 8, a length at 12, texts from 16, and scratch from 1024. The data follows it.
  (memory (export "memory") 1)
  (data (i32.const 16) "?\n{\"abi\": 2, \"result_bytes\": 1, \"each\":false}")

  (func $read (param $to i32) (param $size i32) (result i32)
    (i32.store (i32.const 0) (local.get $to))
    (i32.store (i32.const 4) (local.get $size))
    (drop (call $fd_read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8)))
    (i32.load (i32.const 8)))

  (func $print (param $from i32) (param $size i32)
    (i32.store (i32.const 0) (local.get $from))
    (i32.store (i32.const 4) (local.get $size))
    (drop (call $fd_write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8))))

  (func (export "_initialize"))

  (func (export "describe") (call $print (i32.const 18) (i32.const 43)))

  (func (export "run") (local $left i32)
    (loop $documents
      (if (i32.eqz (call $read (i32.const 12) (i32.const 4))) (then (return)))
      (local.set $left (i32.load (i32.const 12)))
      (call $read_data (i32.const 16) (i32.const 1)
        (i64.rem_u (i64.mul (i64.extend_i32_u (local.get $left)) (i64.const 2654435761)) (call $data_size)))
      (i32.store8 (i32.const 16) (i32.add (i32.const 97) (i32.and (i32.const 15) (i32.load8_u (i32.const 16)))))
      (call $print (i32.const 16) (i32.const 2))
      (loop $skip
        (br_if $documents (i32.eqz (local.get $left)))
        (local.set $left (i32.sub (local.get $left) (call $read (i32.const 1024)
          (select (local.get $left) (i32.const 32768) (i32.lt_u (local.get $left) (i32.const 32768))))))
        (br $skip)))))
