# A rehearsal is another cluster

*Replaced by [verify-in-place-of-rehearsals.md](verify-in-place-of-rehearsals.md).*

**Problem.** Up to `73d01d6` a rehearsal was a plain restore on a copy of the store. It had the real cluster's authority, envelope key and tokens, so each part had to work out which of the two it was talking to.
Placers demanded a write to their store as proof, restored ledgers asked each added placer whom it served, heartbeats were answered by trying up to 8,192 lists against a digest, and callers checked each added placer before a call.
That took more than a dozen `bug-*.md` files, and left five known issues. In each, the two cases were the same bytes. The worst ended a real cluster that had been down for 10 s.

## Options

| option | outcome |
|---|---|
| More proofs | Not built. No proof separates two cases whose commands, configs and silences are the same. |
| A flag that only marks the rehearsal's certificates | Not built. Every dialler would have to check the mark, and the operator would still copy a store of terabytes. |
| **A flag that salts the network keys, and an overlay on the real store** | Chosen. TLS already refuses another authority, so nothing new checks anything. Nothing is copied. With one small job, a rehearsal acknowledged its first revocation 0.5 and 1.3 s after its ledgers started. |

## What holds it

- **Salted:** the authority, the envelope key and the ticket key. Machines' secrets went by incarnation already. Keys for stored data are not salted, since the rehearsal must open it. Nor are the attestation keys, so real jobs pass their audits there.
- **The config's `blobs` is the rehearsal's own store,** and the real one is under `rehearsal.reads`. The prototype had it the other way round, where any code that overlooked the new field would have written to the real store.
- **The overlay holds the real store as a `blob.Reader`.** That was not enough, which the prototype missed: opening a folder sweeps its staged files, loading a cell converts one that came from a bucket, and a missed name may be made for a moment. `OpenReader` turns those off.
- **Hidden:** `keys/`, `marks/` and the list of ledgers. Without the marks there is no 10 s wait, and without the list no server dials a real one.
- **The directory** takes no real placer's address or account. It refuses to rerun a real upload, since those reads would be on no real record. It also refuses to delete one, since the customer's command would then destroy its job secret.
- **Backups** are labelled with the authority, so a rehearsal's cannot be restored. Its rulings have a later life, and would win.
- **A profile** that is logged in to one of the two refuses the other's tokens. They alone have equal attestation keys under different authorities, so tokens need no new field.

## What replaced the proofs

The store's list of ledgers now has their life. A ledger tells a placer the life that its store gives its incarnation, and the placer follows the highest that it has seen.
Asking the directory was the first idea, but a ledger may hold no replica of it, or have yet to replay one. A ledger that shows no life can only say why it serves nothing, so it gets a placer that hears no other.

The proof had a second use: it kept callers from [a restore that opened on a former copy of the store](bugs/recovery/restore-with-kept-config-opens-on-former-store.md). A placer now leaves ledgers whose life is later than its own store's.
That is weaker. It looks once a second, so calls can reach such ledgers for a second or two after they open.

A plain restore still asks the old ledgers for 10 s, and never opens if they answer. That tells no rehearsal apart. It stops a mistake.

## Costs

- The commit removed 396 lines outside tests and added 764, of which the overlay is about 250. The guess was that the code would shrink.
- A plain restore on a copy of the store is no longer kept apart: its placer serves the real ledgers until its own open. `rehearsal-changes-the-real-cluster` still says "right", but only because it waits for that. `scripts/bugs` has it ported to `--rehearsal`.
- A rehearsal's ledgers hold the real secret.
- A job that only the rehearsal has ended cannot be audited there. At first it could. The customer's command took it for ended, so `audit --save` had no cause to withhold a seed that the real job still used, and the real key signed a false end.
  Salting the attestation keys would have failed every real job's audit.
