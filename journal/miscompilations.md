# The compiler is not trusted

*This still holds.*

**The problem.** A model that tested functions got 70 of 100 labels wrong from a Go module, and 14 of 100 from one in C. Both owners agreed and the audit passed,
since every machine compiles with wazero 1.12. Its fixes are in no release.

| option | for | against |
|---|---|---|
| carry a patched wazero | mends the causes, at no cost in speed | a copy of someone else's 60,000-line compiler to keep |
| interpret everything | none of the compiler's bugs | far too slow for a model. Not measured |
| **rewrite modules, and compare with the interpreter** | small, and each part can go with the release that mends it | knows only the bugs that have been found |

## What was found

Three bugs were known. wazero's commits and open pull requests since 1.12, its lowering code and generated modules gave the rest. `sandbox/workarounds.go` has them all.

| bug | on | found by |
|---|---|---|
| `0 < a&b`, and on arm64 any unsigned order of `a&b` and 0 | both | known; pull request 2622 |
| `select` of floats or vectors; `copysign` | amd64 | known; 2535 and 2562 |
| a remainder | arm64 | 2508, and generated modules. Issue 2516, wrong minutes in Rust's chrono, looks like it, but was not run |
| `i32.popcnt` of a signed load | arm64 | 2633 |
| a comparison with a global is made after the global has changed | amd64, and guarded on both | 2529, which is offered as a gain in speed |
| a constant address from 2 GiB up reads and writes **outside the module's memory** | amd64 | reading; the first generated modules then crashed on it. It needs a limit and data of over 2 GiB together |
| vector `min`, `max` and 64-bit products | amd64 | generated modules, 5 of 40,000 |
| some 40 more vector instructions, `convert_i64_u`, `br_table`, and `clz` and `ctz` without BMI1 | either | the evicting allocator |

**Most have one cause.** The compiler expands an instruction into several that change a temporary register in place, but saves that register only where it is defined.
If the allocator takes it away in between, a stale value comes back. That is rare: without its workaround, `copysign` failed in 1 generated module of over 100,000.
So more seeds would never have listed them. [`experiments/miscompilations/evict`](../experiments/miscompilations/evict) builds a temporary wazero whose allocator evicts at random,
and under it every fragile instruction fails within a few tries. Most of the last row were never seen to fail under the real allocator, and are rewritten all the same.

Each is replaced by a few sound instructions, or else moved to a function of its own, where nothing is evicted. Machine code is cached only in a process's memory, so none of the old rewriting survives an upgrade.

With the workarounds, no generated module has differed: over 400,000 on amd64 and 30,000 on arm64 under QEMU, and with the evicting allocator 60,000 and 6,000.
They are small. Functions of megabytes, tables that change and calls to the host are not generated.

## What it costs

Time with the workarounds over time without, as the median of alternating calls on a busy amd64 machine (`go test -run '^$' -bench Workarounds ./internal/worker/sandbox`). arm64 was only emulated, so has no figures.

| module | ratio |
|---|---|
| `examples/topics`, 11 KB | 1.04 |
| `examples/transformer`, MiniLM's shape; the tests' tiny model | 1.06; 1.10 |
| a loop of one `copysign`; `shuffle`; `f32x4.max` | 1.47; 1.05; 1.03 |
| a running maximum, by a `select` that becomes a branch | 0.92 |
| the same, by a `select` of the floats' bits, as it is past a function's first 8 KiB | 2.0 to 2.8 |

## The trial before a job opens

For bugs that nobody has found, the client runs a sample through both engines. The interpreter gets the code as it was written, so that checks Capline's own rewriting too.

- **A rerun has no documents.** Fetching them back would let a folder and a token read a whole upload, which they cannot today. Asking for the input would undo the point of a rerun.
  So the folder keeps a few sealed groups. Whoever has the folder can now read those.
- **What shows nothing must not refuse.** The interpreter's stack is smaller, and it may be too slow for even one document. Refusing then would bar every large model, so the command says that it compared none.
  The example transformer at MiniLM's size was such a case, on a busy machine. A trial therefore starts with the first 32 bytes of one document.
- **It first missed some ways in.** `finish --function` wrote an untried module's labels with exit code 0, and `rerun --dry-run` did not try it either. A submit that the trial refused left its folder, and so documents, behind.
  A damaged sample blocked every rerun, and a folder with none could not rerun its own function if that declared long records. `finish` now also tries its first group, so it needs no sample.
- It sees one processor and a few documents. It catches a bug that spoils many labels, and not one that spoils a few, or one of arm64 when the customer has amd64.

## Wrong guesses

- A `select` with no branch was expected to be faster. Branches everywhere were wrong too: a function with 20,000 then took over 100 s to load, against 5 s.
- The first rewriting forgot the types of globals, and so missed a `select` of one. The real allocator hid that, and the evicting one showed it at once. A test now has wazero validate every type that the rewriting infers.
- Five of the generator's findings were its own faults: memory, and NaNs in globals, that stayed from the run before.

**With a new wazero,** run `evict` with `-without all`, and delete the workarounds whose instructions no longer fail. The tests that a bug shows without its workaround will fail when it is mended.
