/*
 * The rotation of the secret in internal/ledger/rotation, beside ledgers that still commit under the old
 * one, a second rotation from the same config, and a thief who has that config. Run it with model/run.
 *
 * Checked: the ledgers with the new secret go on from all that was ever confirmed, or else under a doubt;
 * once a rotation has ended, nothing is confirmed under the old key, even if the store goes back; two
 * rotations never hold a mark each; and no mark is ever under a key that a killed command has forgotten.
 *
 * Assumed: a log is its length, and one leader speaks for each group's ledgers, as marks.pml allows.
 * The witness keeps its last write. The thief can write marks to the store only once no rotation runs:
 * before that, the thief is the cluster. With no witness, a rollback of the store ends the claim on the old key.
 *
 * Give WITNESS or NO_WITNESS. Each of these removes one part of the rule, and must make the check fail.
 *   BLIND_WRITE    the new mark replaces whatever is there
 *   ANY_ORDER      a rotation may begin with any group
 *   LATE_SECRET    the secret is kept on disk only at the end
 *   HEADS_ALONE    the witness stays under the old key
 *   TRUST_EARLIER  new ledgers believe a mark under the old key
 *   NO_DOUBT       with no witness, stamps are voided while a rollback awaits them
 */

#define GROUPS 2
#define ENTRIES 2
#define OLD 0

/* Keys 1 and 2 are those of the two rotations. Group 0 is the directory. */
typedef Cell { byte key, log; bool doubt };

Cell head[GROUPS], witness[GROUPS];
byte confirmed[GROUPS];
bool onDisk[3];
/* ended is the key of the rotation that has written its ledger.json. */
byte ended, running;
/* unseen is set while only machines' stamps could show that the store and the ledgers went back. */
bool unseen, wentBack, forged;

#define SAME(a, b) (a.key == b.key && a.log == b.log)

inline confirm(g, n) {
#ifdef WITNESS
  assert(!ended);
#else
  assert(!ended || wentBack || forged);
#endif
  confirmed[g] = (n > confirmed[g] && !ended -> n : confirmed[g])
}

/* Each step is a swap on the cell as it is, which a leader can do only under its own key. */
active [GROUPS] proctype oldLeader() {
  do
  :: d_step { !unseen && head[_pid].key == OLD && head[_pid].log < ENTRIES && head[_pid].log >= witness[_pid].log ->
       head[_pid].log++;
#ifndef WITNESS
       confirm(_pid, head[_pid].log)
#endif
     }
#ifdef WITNESS
  :: d_step { head[_pid].key == OLD && witness[_pid].key == OLD && witness[_pid].log < head[_pid].log ->
       witness[_pid].log = head[_pid].log; confirm(_pid, witness[_pid].log) }
#endif
  od
}

#ifdef BLIND_WRITE
#define MAY_SWAP(cell) true
#else
#define MAY_SWAP(cell) SAME(seen, cell)
#endif

inline rekey(cell, doubted) {
  do
  :: atomic { seen.key = cell.key; seen.log = cell.log };
     if
     :: seen.key == key -> break
     :: seen.key != key && seen.key != OLD -> goto refused
     :: atomic { seen.key == OLD ->
          if
          :: MAY_SWAP(cell) -> cell.key = key; cell.log = seen.log; cell.doubt = doubted;
             assert(head[0].key == OLD || head[1].key == OLD || head[0].key == head[1].key || ended)
          :: else
          fi }
     :: atomic { kills > 0 -> kills--; goto killed }
     fi
  od
}

active [2] proctype rotate() {
  byte key = _pid - GROUPS + 1, first, kills = 1;
  bool unsettled;
  Cell seen;
start:
  atomic {
    !ended; running++;
#if !defined(WITNESS) && !defined(NO_DOUBT)
    unsettled = unseen;
#endif
#ifdef ANY_ORDER
    if :: first = 0 :: first = 1 fi;
#endif
#ifndef LATE_SECRET
    onDisk[key] = true
#endif
  };
  rekey(head[first], unsettled);
  rekey(head[1 - first], head[first].doubt);
#if defined(WITNESS) && !defined(HEADS_ALONE)
  rekey(witness[0], false);
  rekey(witness[1], false);
#endif
  atomic { onDisk[key] = true; assert(!ended); ended = key };
  goto refused;
killed:
  assert(onDisk[key] || head[0].key != key && head[1].key != key);
  running--; goto start;
refused:
  running--
}

#ifdef TRUST_EARLIER
#define SOUND(cell) (cell.key == ended || cell.key == OLD)
#else
#define SOUND(cell) (cell.key == ended)
#endif

/* Ledgers with the new secret may have lost every disk. What they cannot read, they heal under a doubt, unless the witness has it. */
inline goOn(g) {
  if
  :: !SOUND(head[g]) || head[g].doubt
#ifdef WITNESS
  :: SOUND(head[g]) && (!SOUND(witness[g]) || head[g].log < witness[g].log)
#endif
  :: else -> assert(head[g].log >= confirmed[g] && head[g].log <= ENTRIES)
  fi
}

#define QUIET (head[0].key == OLD && head[1].key == OLD && !onDisk[1] && !onDisk[2])

active proctype world() {
  do
#ifndef WITNESS
  :: d_step { QUIET && !unseen && confirmed[1] > 0 -> head[1].log = 0; unseen = true }
#endif
  :: d_step { ended && !running && !wentBack -> wentBack = true; head[0].key = OLD; head[0].log = witness[0].log; head[0].doubt = false }
  :: d_step { ended && !running && !forged -> forged = true; head[1].key = OLD; head[1].log = ENTRIES + 1; head[1].doubt = false }
  :: atomic { ended -> goOn(0); goOn(1) }
  od
}
