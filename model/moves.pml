/*
 * The moves of internal/ledger/replica/moves.go. Run it with model/run.
 *
 * A group has three numbers. Number 0 stays on its host. Numbers 1 and 2 each move to a new, empty host, at any time,
 * while their old hosts run on, keep their logs, reach the store and everybody else, and never hear of a move.
 *
 * Checked: all that is ever committed forms one history. Once a move is complete, its old host never writes the mark,
 * and no host that knows of the move commits an entry on that one's word. So nothing confirmed comes to rest on
 * hosts that have been shut out.
 *
 * Assumed: the store keeps its last write. As in marks.pml votes are left out, so any host may win any term.
 * That covers a number that votes twice, once from each host.
 *
 * Each of these removes one part of the rule, and must make the check fail.
 *   NO_GENERATION  a host uses a mark without looking for a later generation of its number
 *   LOOK_ONCE      it looks as it starts, and not after each new fence
 *   NO_UNSEAT      a move leaves the mark as it is
 *   NO_REFUSAL     peers hear a generation that they know to be old
 *   ANY_LOG        a new host leads before its log reaches the mark
 */

#define ENTRIES 2
#define ELECTIONS 2

/* Hosts 1 and 2 are the old ones of those numbers, and 3 and 4 the new. */
#define HOSTS 5
#define NUMBER(h) ((h) > 2 -> (h) - 2 : (h))
#define IS_OLD(h) ((h) == 1 || (h) == 2)
#define BIT(n)    (1 << (n))

/* A log is its entries as digits of two bits, first entry lowest. Each is the election in which it was written. */
#define LEN(p)        ((p) == 0 -> 0 : ((p) < 4 -> 1 : 2))
#define EXTENDS(p, q) (((p) & ((1 << 2 * LEN(q)) - 1)) == (q))

/* In the blob store. */
byte marked, claimed;

byte moved;                /* the numbers whose moves are complete */
byte elections;

byte log[HOSTS];
byte leads[HOSTS];         /* the election that it won */
byte knows[HOSTS];         /* the moves that it has heard of */

/* Sets of hosts: those that have seen the mark's version, and its fence, and have looked for a later generation since. */
byte hasVersion, hasFence, looked;

#define RUNS(h)     ((h) < 3 || (moved & BIT(NUMBER(h))))
#define SHUT_OUT(h, by) (IS_OLD(h) && ((by) & BIT(h)))
#define MAY_SWAP(h) (looked & hasVersion & BIT(h))
#ifdef NO_REFUSAL
#define HEARS(h, g) (RUNS(h) && RUNS(g))
#else
#define HEARS(h, g) (RUNS(h) && RUNS(g) && !SHUT_OUT(g, knows[h]))
#endif
#ifdef ANY_LOG
#define HOLDS_MARK(h) ((h) > 2 || EXTENDS(log[h], marked))
#else
#define HOLDS_MARK(h) EXTENDS(log[h], marked)
#endif
#ifdef NO_GENERATION
#define UNMOVED(h) true
#else
#define UNMOVED(h) !SHUT_OUT(h, claimed)
#endif

inline fence(writers) {
  hasVersion = writers; hasFence = writers;
#ifndef LOOK_ONCE
  looked = looked & (writers);   /* its next read would clear it, so this only merges states */
#endif
}

proctype alone(byte h) {
  do
  :: d_step {   /* read the mark; only an old host's look can fail, so the others take that step with the next */
       IS_OLD(h) ->
       if
       :: !(hasFence & BIT(h)) ->
#ifndef LOOK_ONCE
            looked = looked & ~BIT(h);
#endif
            leads[h] = 0
       :: else
       fi;
       hasVersion = hasVersion | BIT(h); hasFence = hasFence | BIT(h) }

  :: d_step { IS_OLD(h) && UNMOVED(h) -> looked = looked | BIT(h) }

  :: d_step {   /* win an election, and fence the mark */
       RUNS(h) && elections < ELECTIONS && HOLDS_MARK(h) && (!IS_OLD(h) || MAY_SWAP(h)) ->
       assert(!SHUT_OUT(h, moved));
       elections++; leads[h] = elections; looked = looked | BIT(h); fence(BIT(h)) }

  :: d_step { leads[h] != 0 && LEN(log[h]) < ENTRIES -> log[h] = log[h] | leads[h] << 2 * LEN(log[h]) }

  :: d_step { h > 2 -> claimed = claimed | BIT(NUMBER(h)) }

  :: d_step {   /* unseat the group, which completes the move */
       h > 2 && (claimed & ~moved & BIT(NUMBER(h))) ->
#ifndef NO_UNSEAT
       fence(0);
#endif
       moved = moved | BIT(NUMBER(h)); knows[h] = BIT(NUMBER(h)) }

  :: d_step { RUNS(h) && !IS_OLD(h) -> knows[h] = moved }
  od
}

proctype pair(byte h; byte g) {
  do
  :: d_step { leads[g] != 0 && HEARS(h, g) -> log[h] = log[g]; leads[h] = 0 }

  :: d_step {   /* mark the log on a second number's word, and so commit it */
       leads[h] != 0 && HEARS(h, g) && log[h] != marked && EXTENDS(log[g], log[h]) && MAY_SWAP(h) ->
       assert(!SHUT_OUT(h, moved) && !SHUT_OUT(g, knows[h]));
       assert(EXTENDS(log[h], marked));
       marked = log[h]; hasVersion = BIT(h) }
  od
}

init {
  byte h, g;
  atomic {
    for (h : 0 .. HOSTS - 1) {
      run alone(h);
      for (g : 0 .. HOSTS - 1) {
        if
        :: NUMBER(h) != NUMBER(g) -> run pair(h, g)
        :: else
        fi
      }
    }
  }
}
