/*
 * Raft in which a replica may restart on an old or empty disk, with the rules of
 * recovery.go and mark.go in internal/ledger/replica/internal/core. Run it with model/run.
 *
 * Checked: a term has at most one leader, and every leader's log holds all that
 * was committed in earlier terms.
 *
 * With the mark, this holds however many replicas lose data (HARMED=N), although a
 * majority may restart without the rest, and although a replica may be resumed from a
 * snapshot of its machine with no boot (RESUME). marks.pml checks resumed leaders.
 *
 * With NO_MARK, as before a group's first mark, it holds while the replicas that have
 * lost data and are not yet cleared are a minority. Restarts that keep the disk are
 * unlimited, of all replicas at once too.
 *
 * The network is implicit. A vote or acknowledgement is noted at its receiver when
 * it is given, and acted on at any later time, even after its giver has forgotten
 * it. Anything that a leader ever sent can arrive at any later time, or never.
 *
 * Membership is fixed. Changes of membership are left to package replicasim.
 */

#ifndef N
#define N 3          /* replicas */
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 2    /* at most 3 */
#endif
#ifndef CANDIDATES
#define CANDIDATES N /* how many of the replicas ever campaign */
#endif
#ifdef RESTARTS      /* a limit on restarts of any kind, for five replicas */
byte restarts;
#define MAY_RESTART (restarts < RESTARTS)
#else
#define MAY_RESTART true
#endif
#ifndef HARMED
#define HARMED ((N - 1) / 2)
#endif

/*
 * Each of these removes one part of the mark's rule, and must make the check fail.
 *   NO_FENCE     a candidate reads the mark, and leads without writing it
 *   ANY_LOG      a candidate fences the mark whether or not its log holds it
 *
 * With NO_MARK, so does each of these, for the rule of recovery.
 *   TRUST_DISK   a restarted replica goes straight on, as in plain Raft
 *   HEAR_QUORUM  it hears from a majority that includes itself, not from all
 *   ONE_ROUND    it takes reports from boots that were not alive together
 *   NO_TERM      it may vote again in the highest term that it heard of
 *   NO_FLOOR     it votes by its own log alone
 *   NO_BARRIER   a leader admits it without committing anything new
 */

/* A log is named by its last entry, so that < is Raft's "less up to date". */
#define POS(t, n)   ((t) * 4 + (n))
#define TERM(p)     ((p) / 4)
#define LEN(p)      ((p) % 4)
/* The log of term t's leader, cut to n entries. */
#define PREFIX(t, n) POS(entryTerm[POS(t, n)], n)
#define HOLDS(p, q) (LEN(q) <= LEN(p) && PREFIX(TERM(p), LEN(q)) == (q))

#define BIT(i)      (1 << (i))
#define EVERYONE    (BIT(N) - 1)
#define COUNT(m)    (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define QUORUM(m)   (COUNT(m) > N / 2)
#define MAX(a, b)   ((a) > (b) -> (a) : (b))

mtype = { Recovering, CatchingUp, Follower, Candidate, Leader };

/* History, by term. */
bool elected[TERMS + 1];
byte length[TERMS + 1];              /* of its leader's log, in memory */
byte entryTerm[POS(TERMS + 1, 0)];
byte committed[TERMS + 1];           /* the last entry that its leader committed */
byte acks[POS(TERMS + 1, 0)];        /* who has acknowledged an entry, while it leads */
byte harmed;
bool anyElected;                     /* by symmetry, replica 0 is the first to lead */

/* In the blob store. */
byte fence, marked;

/* On a replica's disk. */
byte term[N];
bool voted[N];
byte log[N];

/* In a replica's memory. */
mtype role[N] = Follower;
byte votes[N];
byte floor[N];
byte heard[N], heardTerm[N], heardLog[N];   /* the round of reports so far */
byte barrier[N];                            /* appended for it since its boot */

hidden byte k, m;

/* A leader reports entries that it has sent but not yet synced. */
#define LAST(i) (role[i] == Leader -> PREFIX(term[i], length[term[i]]) : log[i])

inline forgetRound(i) { heard[i] = 0; heardTerm[i] = 0; heardLog[i] = 0 }

inline resign(i) {
  votes[i] = 0;
  if
  :: role[i] == Leader -> for (k : 0 .. ENTRIES) { acks[POS(term[i], k)] = 0 }; skip
  :: else
  fi
}

inline follow(i, t) {
  if
  :: t > term[i] || role[i] == Candidate ->
       log[i] = LAST(i);
       resign(i);
       role[i] = (role[i] == CatchingUp -> CatchingUp : Follower);
       voted[i] = (t == term[i] && voted[i]);
       term[i] = t
  :: else
  fi
}

inline clearIfCaughtUp(i) {
  if
  :: role[i] == CatchingUp && log[i] >= floor[i] ->
       role[i] = Follower; floor[i] = 0; harmed = harmed & ~BIT(i)
  :: else
  fi
}

inline admit(i, t, p) {
#ifdef NO_TERM
  voted[i] = (t <= term[i] && voted[i]);
#else
  voted[i] = true;
#endif
  term[i] = MAX(term[i], t);
  floor[i] = p;
  role[i] = CatchingUp;
  barrier[i] = 0;
  forgetRound(i);
  clearIfCaughtUp(i)
}

inline restart(i) {
#ifdef RESTARTS
  restarts++;
#endif
  resign(i); floor[i] = 0; barrier[i] = 0; forgetRound(i);
#ifndef ONE_ROUND
  for (k : 0 .. N - 1) {   /* its next report will show a new boot, and restart these rounds */
    if
    :: !(heard[k] & BIT(i)) -> forgetRound(k)
    :: else
    fi
  }
#endif
#ifdef TRUST_DISK
  role[i] = Follower
#else
#ifndef NO_TERM
  voted[i] = false;   /* admit sets it anyway, so this only merges states */
#endif
  role[i] = Recovering
#endif
}

#ifdef HEAR_QUORUM
#define HEARD_ENOUGH(i) QUORUM(heard[i])
#else
#define HEARD_ENOUGH(i) (heard[i] == EVERYONE || marked != 0 && QUORUM(heard[i]))
#endif

#if defined(NO_MARK)
#define MAY_LEAD(i)  true
#define MAY_COMMIT(t) true
#define FENCE(t)     skip
#define MARK(p)      skip
#else
#ifdef ANY_LOG
#define MAY_LEAD(i)  (term[i] > fence)
#else
#define MAY_LEAD(i)  (term[i] > fence && HOLDS(log[i], marked))
#endif
#define MAY_COMMIT(t) (fence <= (t))
#ifdef NO_FENCE
#define FENCE(t)     skip
#else
#define FENCE(t)     fence = t
#endif
#define MARK(p)      marked = p
#endif

#ifdef NO_FLOOR
#define GOOD_ENOUGH(p, i) ((p) >= log[i])
#else
#define GOOD_ENOUGH(p, i) ((p) >= LAST(i) && (p) >= floor[i])
#endif

/* What replica i does by itself. */
proctype alone(byte i) {
  do
  :: d_step { MAY_RESTART -> restart(i) }

  :: d_step {   /* campaign */
       (role[i] == Follower || role[i] == Candidate) && term[i] < TERMS && i < CANDIDATES ->
       term[i]++; voted[i] = true; votes[i] = BIT(i); role[i] = Candidate }

  :: d_step {   /* win */
       role[i] == Candidate && QUORUM(votes[i]) && (i == 0 || anyElected) && MAY_LEAD(i) ->
       anyElected = true; FENCE(term[i]);
       assert(!elected[term[i]]);
       for (k : 1 .. term[i]) { assert(HOLDS(log[i], committed[k])) }
       for (k : 1 .. LEN(log[i])) { entryTerm[POS(term[i], k)] = entryTerm[POS(TERM(log[i]), k)] }
       elected[term[i]] = true; length[term[i]] = LEN(log[i]); votes[i] = 0; role[i] = Leader }

  :: d_step {   /* append an entry, which can be a barrier for all that now wait */
       role[i] == Leader && length[term[i]] < ENTRIES ->
       length[term[i]]++;
       entryTerm[POS(term[i], length[term[i]])] = term[i];
       for (k : 0 .. N - 1) {
         if
         :: role[k] == Recovering && TERM(barrier[k]) != term[i] -> barrier[k] = LAST(i)
         :: else
         fi
       }; skip }

  :: d_step {   /* be admitted by a committed barrier */
       barrier[i] != 0 && committed[TERM(barrier[i])] >= barrier[i] ->
       m = barrier[i]; admit(i, TERM(m), m) }

  :: d_step {   /* having seen everyone's present boot, start a round of reports */
       role[i] == Recovering && heard[i] == 0 -> heard[i] = BIT(i) }

  :: d_step {   /* lower the floor by a later round, taken here in one step */
       role[i] == CatchingUp ->
       m = 0;
       for (k : 0 .. N - 1) { m = (k != i && LAST(k) > m -> LAST(k) : m) }
       floor[i] = (m < floor[i] -> m : floor[i]);
       clearIfCaughtUp(i) }
  od
}

/* What replica i does on hearing from replica j. */
proctype pair(byte i; byte j) {
  do
  :: d_step {   /* learn of a higher term */
       role[i] != Recovering && role[j] != Recovering && term[j] > term[i] -> follow(i, term[j]) }

  :: d_step {   /* vote */
       role[i] != Recovering && role[j] == Candidate && GOOD_ENOUGH(log[j], i) &&
       (term[j] > term[i] || term[j] == term[i] && !voted[i]) ->
       follow(i, term[j]); voted[i] = true; votes[j] = votes[j] | BIT(i) }

  :: d_step {   /* take a report, which a replica in any state gives */
       heard[i] != 0 && !(heard[i] & BIT(j)) ->
       heard[i] = heard[i] | BIT(j);
       heardTerm[i] = (term[j] > term[i] -> MAX(heardTerm[i], term[j]) : heardTerm[i]);
       heardLog[i] = (LAST(j) > log[i] -> MAX(heardLog[i], LAST(j)) : heardLog[i]);
       if
       :: HEARD_ENOUGH(i) -> k = MAX(heardTerm[i], fence); m = MAX(heardLog[i], marked); admit(i, k, m)
       :: else
       fi }

#ifdef NO_BARRIER
  :: d_step { role[i] == Recovering && role[j] == Leader -> m = LAST(j); admit(i, term[j], m) }
#endif
  od
}

/* What replica i does with the first n entries of term t's leader. */
proctype entries(byte i; byte t; byte n) {
  do
  :: d_step {   /* store and acknowledge them; a leader syncs its own log this way */
       role[i] != Recovering && elected[t] && n > 0 && n <= length[t] && t >= term[i] ->
       follow(i, t);
       log[i] = (HOLDS(log[i], PREFIX(t, n)) -> log[i] : PREFIX(t, n));
       clearIfCaughtUp(i);
       for (k : 0 .. N - 1) {
         if
         :: role[k] == Leader && term[k] == t ->
              for (m : 1 .. n) {
                if
                :: entryTerm[POS(t, m)] == t && POS(t, m) > committed[t] -> acks[POS(t, m)] = acks[POS(t, m)] | BIT(i)
                :: else
                fi
              }
         :: else
         fi
       }; skip }

  :: d_step {   /* commit them */
       role[i] == Leader && term[i] == t && QUORUM(acks[POS(t, n)]) && POS(t, n) > committed[t] && MAY_COMMIT(t) ->
       committed[t] = POS(t, n); MARK(POS(t, n));
       for (k : 1 .. n) { acks[POS(t, k)] = 0 }
       for (k : t .. TERMS) { assert(!elected[k] || n <= length[k] && PREFIX(k, n) == POS(t, n)) }; skip }

  :: d_step {   /* restart on a disk that holds only them; with n = 0, an empty one */
       MAY_RESTART && n <= length[t] && COUNT(harmed | BIT(i)) <= HARMED ->
       restart(i);
       harmed = (HARMED < N -> harmed | BIT(i) : 0);
       log[i] = PREFIX(t, n); term[i] = TERM(log[i]); voted[i] = false }

#ifdef RESUME
  :: d_step {   /* go back to being a follower that holds only them, with no boot */
       n <= length[t] ->
       resign(i); floor[i] = 0; barrier[i] = 0; forgetRound(i);
       role[i] = Follower; log[i] = PREFIX(t, n); term[i] = TERM(log[i]); voted[i] = false }
#endif
  od
}

init {
  byte i, j, n;
  atomic {
    for (i : 0 .. N - 1) {
      run alone(i);
      for (j : 0 .. N - 1) {
        if
        :: i != j -> run pair(i, j)
        :: else
        fi
      }
      for (j : 1 .. TERMS) {
        for (n : 0 .. ENTRIES) { run entries(i, j, n) }
      }
    }
  }
}
