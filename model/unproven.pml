/*
 * The witness and the doubts of internal/ledger/replica/internal/core/witness.go and doubt.go. Run it with model/run.
 *
 * Checked: all that is committed or read forms one history, unless its leader has a doubt.
 *
 * With WITNESS, the store may go back to a copy or lose the head, the witness may be emptied, and leaders may have
 * any log or be resumed from snapshots, all together. Without it, the head may be lost while the logs are old, or
 * the store go back while every disk is wiped. Old disks on an old store are then left to stamps.pml.
 *
 * Assumed: the witness keeps its last write unless it loses all, and no fault takes everything back to before the first commit.
 * Raft is left out, as in marks.pml.
 *
 * Each of these removes one part of the rule, and must make the check fail.
 *   HEAD_ALONE       a candidate needs to hold only the head
 *   EARLY_COMMIT     an entry is committed before the witness covers it
 *   NO_LOOK          a read asks the store, and not the witness
 *   NO_SWAP          a write at the witness succeeds whatever it replaces
 *   BARE_HEALING     a fence leaves the head behind the witness
 *   SILENT_WITNESS   an empty witness leaves no doubt
 *   SILENT_CATCH_UP  a log that came from the store leaves no doubt
 *   SILENT_HEALING   a lost head leaves no doubt
 *   ONE_TERM         a doubt ends with its leader's term
 */

#define ENTRIES 2
#define FAULTS 2

/* A log is as in marks.pml. */
#define ENTRY(t, c)   ((t) * 2 + (c))
#define LEN(p)        ((p) == 0 -> 0 : ((p) < 8 -> 1 : 2))
#define CUT(p, n)     ((p) & ((1 << 3 * (n)) - 1))
#define EXTENDS(p, q) (CUT(p, LEN(q)) == (q))

mtype = { Candidate, Fencing, Leader, Marking };

/* A cell that is missing has no fence. */
typedef Cell { byte fence, boot, log; bit doubt };
typedef Machine { mtype role; byte term, boot, log; bit kept; Cell head, witness };

Cell head, witness, copy;
Machine machine[2], image;
byte committed, boots, faults;

#define SAME(a, b)  (a.fence == b.fence && a.boot == b.boot && a.log == b.log && a.doubt == b.doubt)
#define FENCED(c)   (c.fence == me.term && c.boot == me.boot)
#define OWNED(c)    (FENCED(c) && EXTENDS(me.log, c.log))
#define FENCES(c)   (c.fence < me.term || FENCED(c))
/* No fault comes while a machine may still take the group for a new one. */
#define MAY_FAIL    (committed != 0 && faults < FAULTS && KNOWS(machine[0]) && KNOWS(machine[1]))
#define KNOWS(m)    (m.role == 0 || m.head.log != 0)

#ifdef WITNESS
#define AT_WITNESS(test) (test)
#define WITNESSED (me.witness.fence != 0)
#else
#define AT_WITNESS(test) true
#define WITNESSED false
#endif

#ifdef HEAD_ALONE
#define HOLDS_WITNESS true
#else
#define HOLDS_WITNESS EXTENDS(me.log, me.witness.log)
#endif
#ifdef NO_SWAP
#define MAY_SWAP true
#else
#define MAY_SWAP SAME(me.witness, witness)
#endif

#define me machine[_pid]

inline set(into, from) { into.fence = from.fence; into.boot = from.boot; into.log = from.log; into.doubt = from.doubt }
inline lose(c) { c.fence = 0; c.boot = 0; c.log = 0; c.doubt = 0 }

inline setMachine(into, from) {
  into.role = from.role; into.term = from.term; into.boot = from.boot; into.log = from.log; into.kept = from.kept;
  set(into.head, from.head); set(into.witness, from.witness)
}

inline wipe(m) { m.role = 0; m.term = 0; m.boot = 0; m.log = 0; m.kept = 0; lose(m.head); lose(m.witness) }

/* What is answered under a doubt is held back, and counts for nothing here. */
inline commit(p) {
  if
  :: !me.head.doubt ->
     assert(EXTENDS(p, committed) || EXTENDS(committed, p));
     committed = (LEN(p) > LEN(committed) -> p : committed)
  :: else
  fi
}

active [2] proctype replica() {
  do
  :: atomic {   /* boot, and win a term */
       boots < 3 && (boots > 0 || _pid == 0) ->
       boots++; me.boot = boots; me.role = Candidate; me.term = boots; set(me.head, head); set(me.witness, witness);
       if
       :: skip
       :: machine[1 - _pid].role == Leader -> me.log = machine[1 - _pid].log
       :: me.log != head.log ->   /* catch up from the store */
          me.log = head.log;
#ifndef SILENT_CATCH_UP
          me.kept = me.kept || !WITNESSED
#endif
#ifdef WITNESS
       :: me.log = CUT(me.log, 1)
       :: me.log = 0
#endif
       fi }

  :: d_step { me.role == Candidate || me.role == Leader -> set(me.head, head); set(me.witness, witness) }   /* look */

  :: d_step {   /* answer a read, after a look that it prompted */
       me.role == Leader ->
       set(me.head, head);
#ifndef NO_LOOK
       set(me.witness, witness);
#endif
       assert(!(OWNED(me.head) && AT_WITNESS(OWNED(me.witness))) || me.head.doubt || EXTENDS(me.log, committed)) }

  :: d_step {   /* fence the head */
       me.role == Candidate && SAME(me.head, head) && FENCES(me.head) && EXTENDS(me.log, me.head.log) && AT_WITNESS(FENCES(me.witness) && HOLDS_WITNESS) ->
#ifdef ONE_TERM
       me.head.doubt = me.kept; me.kept = 0;
#else
       me.head.doubt = me.head.doubt || me.witness.doubt || me.kept;
#endif
#ifndef SILENT_HEALING
       me.head.doubt = me.head.doubt || me.head.fence == 0 && committed != 0 && !WITNESSED;   /* The receipt, or the disk, says that it had one. */
#endif
#if defined(WITNESS) && !defined(SILENT_WITNESS)
       me.head.doubt = me.head.doubt || !WITNESSED && (me.log != 0 || me.head.log != 0);
#endif
#ifndef BARE_HEALING
       me.head.log = (LEN(me.witness.log) > LEN(me.head.log) -> me.witness.log : me.head.log);
#endif
       me.head.fence = me.term; me.head.boot = me.boot; set(head, me.head);
       me.role = Fencing }

  :: d_step { me.role == Leader && LEN(me.log) < ENTRIES -> me.log = me.log | ENTRY(me.term, 0) << 3 * LEN(me.log) }
  /* Only a leader that is resumed can write two commands in one place. */
  :: d_step { _pid == 0 && image.role != 0 && me.role == Leader && LEN(me.log) == 1 -> me.log = me.log | ENTRY(me.term, 1) << 3 }

  :: d_step {   /* put the log in the head */
       me.role == Leader && me.log != me.witness.log && OWNED(me.head) && AT_WITNESS(FENCED(me.witness) && HOLDS_WITNESS) && SAME(me.head, head) ->
       me.head.log = me.log; set(head, me.head); me.role = Marking;
#ifdef EARLY_COMMIT
       commit(me.log)
#endif
       }

  :: d_step {   /* pass the head's mark on to the witness, and so lead or commit */
       (me.role == Fencing || me.role == Marking) && AT_WITNESS(MAY_SWAP) ->
#ifdef WITNESS
       set(me.witness, me.head); set(witness, me.head);
#endif
       if :: me.role == Marking -> commit(me.head.log) :: else fi;
       me.role = Leader }

  :: d_step { _pid == 0 && committed != 0 && copy.fence == 0 && head.log != 0 -> set(copy, head) }

#ifdef WITNESS
  :: d_step { _pid == 0 && MAY_FAIL && copy.fence != 0 -> faults++; set(head, copy) }
  :: d_step { _pid == 0 && MAY_FAIL -> faults++; lose(head) }
  :: d_step { _pid == 0 && MAY_FAIL -> faults++; lose(witness) }
  :: d_step { _pid == 0 && image.role == 0 && me.role == Leader && me.witness.log != 0 -> setMachine(image, me) }
  :: d_step { _pid == 0 && image.role != 0 -> setMachine(me, image) }
#else
  :: d_step { _pid == 0 && MAY_FAIL && copy.fence != 0 -> faults++; wipe(machine[0]); wipe(machine[1]); set(head, copy) }
  :: d_step { _pid == 0 && MAY_FAIL -> faults++; wipe(machine[1]); me.role = 0; me.log = CUT(me.log, 1); lose(head) }
#endif
  od
}
