/*
 * The mark of internal/ledger/replica/internal/core/mark.go, against leaders that are
 * resumed from snapshots of their machines. Run it with model/run.
 *
 * Checked: all that is ever committed forms one history, one boot leads in a term, and
 * a read (core/reads.go) has all that was committed before it.
 *
 * Assumed: only that the store keeps its last write. Raft is left out, as if every
 * voter forgot everything: a replica may win any term's votes with any log, and any
 * entry may get a quorum. A resumed leader may write other entries in the places of
 * those that it wrote before, which the logs of recovery.pml cannot express.
 *
 * Each of these removes one part of the rule, and must make the check fail.
 *   NO_SWAP      a write of the mark succeeds whatever it replaces
 *   NO_FENCE     a candidate leads in a term that the mark has seen
 *   NO_DIGEST    a log holds the mark if it has an entry of that term and index
 *   MARK_LATER   an entry is committed before the mark covers it
 *   NO_LOOK      a leader answers a read by the mark that it remembers
 */

#define TERMS 2
#define ENTRIES 2

/* A log is its entries as digits of three bits, first entry lowest: the term, and one of two commands. */
#define ENTRY(t, c)  ((t) * 2 + (c))
#define LEN(p)       ((p) == 0 -> 0 : ((p) < 8 -> 1 : 2))
#define CUT(p, n)    ((p) & ((1 << 3 * (n)) - 1))
#define EXTENDS(p, q) (CUT(p, LEN(q)) == (q))
#ifdef NO_DIGEST
#define HOLDS(p, q)  ((CUT(p, LEN(q)) & 54) == ((q) & 54))
#else
#define HOLDS(p, q)  EXTENDS(p, q)
#endif

mtype = { Candidate, Leader };

typedef Mark { byte fence, boot, log };
typedef Machine { mtype role; byte term, boot, log; Mark seen };

Mark mark;
Machine machine[2], image;
byte committed;
byte leader[TERMS + 1];
byte boots;

#define SAME(a, b) (a.fence == b.fence && a.boot == b.boot && a.log == b.log)
#ifdef NO_SWAP
#define MAY_SWAP(m) true
#else
#define MAY_SWAP(m) SAME(m.seen, mark)
#endif
#define OWNS(m) (m.seen.fence == m.term && m.seen.boot == m.boot)
#ifdef NO_FENCE
#define MAY_FENCE(m) true
#else
#define MAY_FENCE(m) (m.seen.fence < m.term || OWNS(m))
#endif

inline copyMark(into, from) { into.fence = from.fence; into.boot = from.boot; into.log = from.log }

inline copyMachine(into, from) {
  into.role = from.role; into.term = from.term; into.boot = from.boot; into.log = from.log; copyMark(into.seen, from.seen)
}

inline commit(p) {
  assert(EXTENDS(p, committed) || EXTENDS(committed, p));
  committed = (LEN(p) > LEN(committed) -> p : committed)
}

inline append(m, c) { m.log = m.log | ENTRY(m.term, c) << 3 * LEN(m.log) }

#define me machine[_pid]

active [2] proctype replica() {
  do
  :: atomic {   /* boot, and win a term with any part of any log */
       boots < 3 ->
       boots++; me.boot = boots; me.role = Candidate; copyMark(me.seen, mark);
       if :: me.term = 1 :: me.term = 2 fi;
       if :: skip :: me.log = machine[1 - _pid].log :: me.log = CUT(me.log, 1) :: me.log = 0 fi }

  :: d_step { me.role != 0 -> copyMark(me.seen, mark) }   /* look */

  :: d_step {   /* answer a read, from the log as far as the mark, after a look that the read prompted */
       me.role == Leader ->
#ifndef NO_LOOK
       copyMark(me.seen, mark);
#endif
       assert(!(OWNS(me) && HOLDS(me.log, me.seen.log)) || EXTENDS(CUT(me.log, LEN(me.seen.log)), committed)) }

  :: d_step {   /* fence */
       me.role == Candidate && HOLDS(me.log, me.seen.log) && MAY_FENCE(me) && MAY_SWAP(me) ->
       assert(leader[me.term] == 0 || leader[me.term] == me.boot);
       me.seen.fence = me.term; me.seen.boot = me.boot; copyMark(mark, me.seen);
       leader[me.term] = me.boot; me.role = Leader }

  :: d_step { me.role == Leader && LEN(me.log) < ENTRIES -> append(me, 0) }
  :: d_step { me.role == Leader && LEN(me.log) < ENTRIES -> append(me, 1) }

  :: d_step {   /* mark the log, and so commit it */
       me.role == Leader && OWNS(me) && HOLDS(me.log, me.seen.log) && MAY_SWAP(me) ->
       me.seen.log = me.log; copyMark(mark, me.seen); commit(me.log) }

#ifdef MARK_LATER
  :: d_step { me.role == Leader && OWNS(me) && MAY_SWAP(me) -> commit(me.log) }
#endif

  :: d_step { _pid == 0 && image.role == 0 -> copyMachine(image, me) }
  :: d_step { image.role != 0 -> copyMachine(me, image) }   /* on either machine, so the original may run on */
  od
}
