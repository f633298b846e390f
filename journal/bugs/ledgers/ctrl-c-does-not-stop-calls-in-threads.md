# Ctrl-C did not stop a call in a thread

**Found by** a model that tested frames, Parquet and buckets. The script still ran 25 s later.

**Cause.** The program was detached from the terminal, and Python interrupts only its main thread.

**Fix.** It is detached only in the main thread. Elsewhere it hears the terminal, and its exit raises `KeyboardInterrupt`.

**Test.** `test_a_terminals_interrupt_ends_a_call_in_a_thread`.
