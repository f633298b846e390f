;; The function of a drill's jobs that have data. A document's label is a letter from the byte of the data that its length picks.
(module
  (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
  (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
  (import "capline" "data_size" (func $data_size (result i32)))
  (import "capline" "read_data" (func $read_data (param i32)))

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

  (func (export "_initialize")
    (drop (memory.grow (i32.add (i32.shr_u (call $data_size) (i32.const 16)) (i32.const 1))))
    (call $read_data (i32.const 65536)))

  (func (export "describe") (call $print (i32.const 18) (i32.const 43)))

  (func (export "run") (local $left i32)
    (loop $documents
      (if (i32.eqz (call $read (i32.const 12) (i32.const 4))) (then (return)))
      (local.set $left (i32.load (i32.const 12)))
      (i32.store8 (i32.const 16) (i32.add (i32.const 97) (i32.and (i32.const 15)
        (i32.load8_u offset=65536 (i32.rem_u (i32.mul (local.get $left) (i32.const 2654435761)) (call $data_size))))))
      (call $print (i32.const 16) (i32.const 2))
      (loop $skip
        (br_if $documents (i32.eqz (local.get $left)))
        (local.set $left (i32.sub (local.get $left) (call $read (i32.const 1024)
          (select (local.get $left) (i32.const 32768) (i32.lt_u (local.get $left) (i32.const 32768))))))
        (br $skip)))))
