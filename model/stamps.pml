/*
 * Stamps and the muster (internal/kernel/rollback.go, internal/ledger/gate/stamps.go, internal/ledger/muster),
 * against a shard that goes back in time together with its mark. Run it with model/run.
 *
 * Three owners have a machine each. Machine 0 is a cheat, who shows any stamp that it has had, or none, or a forged one.
 * The placer is in league with it: it drops, delays and repeats whatever the honest machines have said.
 *
 * Checked: a shard that has lost nothing never stops. And once both honest machines hold a stamp that a rollback
 * has lost, no key leaves again, so the cheat cannot add to what it has read.
 *
 * Assumed: the log is one history between rollbacks, as marks.pml shows; a rollback breaks every link; and no
 * new upload is dealt meanwhile, by which a placer could raise a machine's number past its stamp.
 *
 * Each of these removes one part of the rule, and must make the check fail.
 *   NO_MUSTER     a shard deals as soon as it starts
 *   ONE_OWNER     one owner's answer ends the muster
 *   ANY_CALL      an answer counts whichever call it repeats
 *   EARLY_TURNS   letters spend numbers during the muster
 *   NO_MAC        any stamp is believed
 *   LEADER_JUDGES a leader's own state, which may be out of date, gives the verdict
 *   EARLY_STAMP   a stamp leaves before its entry is committed
 *   TIMER         time ends the wait of an earlier upload
 */

#define MACHINES 3
#define NUMBERS 2
#define STARTS 2

/* The shard's log, and a copy of it. */
byte spent[MACHINES], copy[MACHINES];
bool stopped, copied;

/* The leader's muster. A call of zero means that it is over. */
byte call = 1, calls = 1;
bool present[MACHINES];

/* The highest stamp that each machine has had. */
byte stamp[MACHINES];

/* What the placer keeps: a letter, which may have been sealed before the last stamp came, and an answer to a call. */
byte letterSeq[MACHINES], letterStamp[MACHINES], answerCall[MACHINES], answerStamp[MACHINES];

/* What only the checker knows. */
bool wentBack, provable;

#ifdef ONE_OWNER
#define NEEDED 1
#else
#define NEEDED 2
#endif
#ifdef EARLY_TURNS
#define HEARS_LETTERS true
#else
#define HEARS_LETTERS (call == 0)
#endif

inline judge(m, shown) { stopped = stopped || shown > spent[m]; assert(!stopped || wentBack) }

inline spend(m, seq) {
  spent[m] = (seq > spent[m] -> seq : spent[m]);
  stamp[m] = (spent[m] > stamp[m] -> spent[m] : stamp[m])
}

inline coldStart() {
  calls++; present[0] = false; present[1] = false; present[2] = false;
#ifdef NO_MUSTER
  call = 0
#else
  call = calls
#endif
}

#define me _pid

active [MACHINES] proctype machine() {
  do
  :: d_step { me != 0 && letterSeq[me] < NUMBERS -> letterSeq[me]++; letterStamp[me] = stamp[me] }
  :: d_step { me != 0 && call != 0 -> answerCall[me] = call; answerStamp[me] = stamp[me] }

  :: d_step {   /* the placer passes the letter on */
       letterSeq[me] > 0 && HEARS_LETTERS ->
       judge(me, letterStamp[me]);
       if :: !stopped -> spend(me, letterSeq[me]) :: else fi }

  :: d_step {   /* or the answer */
       answerCall[me] != 0 ->
       judge(me, answerStamp[me]);
#ifdef ANY_CALL
       present[me] = true
#else
       present[me] = present[me] || answerCall[me] == call
#endif
     }

  :: d_step {   /* or a bid, which has no stamp, and gets a key */
       call == 0 && !stopped && spent[me] < NUMBERS ->
       assert(!provable);
       spend(me, spent[me] + 1) }

  :: d_step { me == 0 && call != 0 -> present[me] = true }   /* the cheat answers with no stamp */
  :: d_step { me == 0 -> judge(me, stamp[me]) }              /* or with its best */

#ifdef NO_MAC
  :: d_step { me == 0 -> judge(me, stamp[me] + 1) }
#endif
#ifdef LEADER_JUDGES
  :: d_step { copied && stamp[me] > copy[me] -> stopped = true; judge(me, 0) }
#endif
#ifdef EARLY_STAMP
  :: d_step { call == 0 && letterSeq[me] > stamp[me] -> stamp[me] = letterSeq[me] }
#endif
  od
}

active proctype shard() {
  byte m;
  do
  :: d_step { call != 0 && present[0] + present[1] + present[2] >= NEEDED -> call = 0 }
  :: d_step { calls <= STARTS -> coldStart() }
#ifdef TIMER
  :: d_step { call != 0 -> call = 0 }
#endif
  :: d_step { !copied -> copied = true; for (m : 0 .. MACHINES - 1) { copy[m] = spent[m] }; m = 0 }
  :: d_step {   /* the ledgers and the store go back, and the verdict with them */
       copied && calls <= STARTS ->
       for (m : 0 .. MACHINES - 1) { spent[m] = copy[m] };
       m = 0; stopped = false; wentBack = true;
       provable = stamp[1] > spent[1] && stamp[2] > spent[2];
       coldStart() }
  od
}
