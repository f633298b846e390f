/*
 * The rulings of internal/kernel/slices.go and internal/ledger/control/rulings.go. Run it with model/run.
 *
 * A job has two slices on two shards, each with a share of 1. Three enrollments draw, and the operator merges the second and then the third
 * with the first. Each shard hears of a merge at any time. A slice may end, and is then archived and has every merge when it is read.
 * In a rerun each slice gets its earlier charges at any time, and those may be over its share once merges count.
 * The directory's leader reads the slices one at a time, and may crash at any step. A ruling on its way may arrive after any delay, or never.
 *
 * Checked: no key leaves for an owner whom an acknowledged merge has put over its share of any slice, or, in a rerun, before both slices
 * have their charges. So no key ever takes an owner, as it is known by acknowledged merges, past the cap. And a slice is held only for a total over the cap.
 *
 * Assumed: the logs lose nothing. Accounts are counts, so enrollments are taken to read different groups, which is the worst case.
 *
 * Each of these removes one part of the rule, and must make the check fail.
 *   NO_WAIT       a slice goes on dealing after a merge, until a bar arrives
 *   OPENS_RULED   it deals from its opening, without a first ruling
 *   RESENDS       it sends keys again while it waits
 *   ANY_RULING    it takes a ruling that was made for fewer merges
 *   EARLY_READ    the leader reads a slice that lacks the last merge
 *   SKIPS_ENDED   it does not read a slice that has ended
 *   OWN_CHARGES   it does not wait for every slice's earlier charges
 *   SHARE_HOLDS   an owner who is over a share holds the job
 */

#define SLICES 2
#define SHARE  1
#define CAP    2
#define MERGES 2

/* After m merges, enrollments 0 to m are one owner. No other can be over a share. */
#define READ(s, e)   drawn[3 * (s) + (e)]
#define JOINED(s, m) (READ(s, 0) + ((m) > 0 -> READ(s, 1) : 0) + ((m) > 1 -> READ(s, 2) : 0))
#define ACCOUNT(s, e, m) ((e) <= (m) -> JOINED(s, m) : READ(s, e))
#define ACKED        (applied[0] < applied[1] -> applied[0] : applied[1])

byte merges;               /* at the directory */
byte applied[SLICES];      /* at each slice's shard */
byte drawn[3 * SLICES];    /* over all runs, whether or not the slice has been given those charges yet */
bool inherited[SLICES], ended[SLICES], barred[SLICES];
byte nextRuling[SLICES];

/* The last ruling that was sent to each slice: one more than its merges, whether it bars, and the total. */
byte sentFor[SLICES], sentTotal[SLICES];
bool sentBar[SLICES];

#ifdef NO_WAIT
#define WAITS(s) (nextRuling[s] == 0)
#elif defined(OPENS_RULED)
#define WAITS(s) (nextRuling[s] > 0 && nextRuling[s] <= applied[s] || nextRuling[s] == 0 && applied[s] > openedWith[s])
#else
#define WAITS(s) (nextRuling[s] <= applied[s])
#endif
#ifdef RESENDS
#define IN_DOUBT(s, e) false
#else
#define IN_DOUBT(s, e) (WAITS(s) && applied[s] > 0 && (e) <= applied[s])
#endif
#ifdef ANY_RULING
#define FITS(s) true
#else
#define FITS(s) (sentFor[s] == applied[s] + 1)
#endif
#ifdef EARLY_READ
#define CAUGHT_UP(s, n) true
#else
#define CAUGHT_UP(s, n) (ended[s] || applied[s] >= (n))
#endif
#ifdef OWN_CHARGES
#define READABLE(s) true
#else
#define READABLE(s) inherited[s]
#endif
#ifdef SKIPS_ENDED
#define COUNTS(s) (inherited[s] && !ended[s])
#else
#define COUNTS(s) inherited[s]
#endif
#ifdef SHARE_HOLDS
#define HOLDS(s) sentBar[s]
#else
#define HOLDS(s) (sentBar[s] && sentTotal[s] > CAP)
#endif

bool opened[SLICES];
byte openedWith[SLICES];

#define SHUT_OUT(s, e) (ACCOUNT(s, e, applied[s]) > SHARE || barred[s] && (e) <= applied[s])

inline giveKey(e) {
  assert(inherited[0] && inherited[1]);
  assert(ACCOUNT(0, e, ACKED) <= SHARE && ACCOUNT(1, e, ACKED) <= SHARE);
  assert(ACCOUNT(0, e, ACKED) + ACCOUNT(1, e, ACKED) <= CAP)
}

proctype reader(byte s; byte e) {
  do
  :: d_step {   /* draw */
       opened[s] && inherited[s] && !ended[s] && !WAITS(s) && !SHUT_OUT(s, e) && ACCOUNT(s, e, applied[s]) < SHARE ->
       READ(s, e)++; giveKey(e) }

  :: d_step {   /* get a key again, of a task drawn in this run */
       opened[s] && nextRuling[s] > 0 && !ended[s] && READ(s, e) > 0 && !IN_DOUBT(s, e) && !SHUT_OUT(s, e) -> giveKey(e) }
  od
}

proctype shard(byte s) {
  do
  :: d_step { applied[s] < merges -> applied[s]++ }

  :: d_step { !opened[s] -> opened[s] = true;
#ifdef OPENS_RULED
       openedWith[s] = applied[s]
#endif
     }

  :: d_step { opened[s] && !inherited[s] && !ended[s] -> inherited[s] = true }

  :: d_step { opened[s] && !ended[s] -> ended[s] = true }

  :: d_step {   /* a ruling arrives, perhaps again */
       sentFor[s] > 0 && opened[s] && inherited[s] && !ended[s] && nextRuling[s] <= applied[s] && FITS(s) ->
       nextRuling[s] = applied[s] + 1; barred[s] = barred[s] || sentBar[s];
       assert(!HOLDS(s) || JOINED(0, merges) + JOINED(1, merges) > CAP) }
  od
}

active proctype operator() {
  do
  :: d_step { merges < MERGES -> merges++ }
  od
}

active proctype leader() {
  byte n, seen, total, read;   /* read has a bit for each slice, and 4 once the directory has shown no further merge */
  bool bar;
  do
  :: d_step { n = merges; read = 0; total = 0; bar = false }   /* begin, or crash and begin again */

  :: d_step { !(read & 1) && opened[0] && CAUGHT_UP(0, n) && READABLE(0) ->
       seen = (COUNTS(0) -> JOINED(0, (ended[0] -> merges : applied[0])) : 0);
       total = total + seen; bar = bar || seen > SHARE; read = read | 1; seen = 0 }

  :: d_step { !(read & 2) && opened[1] && CAUGHT_UP(1, n) && READABLE(1) ->
       seen = (COUNTS(1) -> JOINED(1, (ended[1] -> merges : applied[1])) : 0);
       total = total + seen; bar = bar || seen > SHARE; read = read | 2; seen = 0 }

  :: d_step { read == 3 && merges == n -> read = 7 }

  :: d_step { read == 7 -> sentFor[0] = n + 1; sentBar[0] = bar; sentTotal[0] = (bar -> total : 0) }

  :: d_step { read == 7 -> sentFor[1] = n + 1; sentBar[1] = bar; sentTotal[1] = (bar -> total : 0) }
  od
}

init {
  byte s, e;
  atomic {
    if
    :: inherited[0] = true; inherited[1] = true   /* a first run */
    :: READ(0, 0) = 1; READ(0, 1) = 1             /* reruns */
    :: READ(0, 0) = 1; READ(0, 2) = 1; READ(1, 1) = 1
    fi;
    for (s : 0 .. SLICES - 1) {
      run shard(s);
      for (e : 0 .. 2) { run reader(s, e) }
    }
  }
}
