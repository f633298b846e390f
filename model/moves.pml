/*
 * The moves of internal/ledger/replica/moves.go. Run it with model/run.
 *
 * A group has three numbers. Number 0 stays on its host. Numbers 1 and 2 each move to a new, empty host, at any time,
 * while their old hosts run on, keep their logs, reach the store and everybody else, and never hear of a move.
 * A new host claims its number, unseats the group, checks that hosts under no claim have all that is marked, and offers its verdict.
 * Until then anybody may withdraw the claim, unknown to the new host, and the old host then serves again. A later claim starts afresh.
 *
 * Checked: all that is ever committed forms one history. Once a move is complete, its old host never writes the mark,
 * and no host that knows of the move commits an entry on that one's word. And all that is marked is always on some host
 * that has not been shut out.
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
 *   NO_CHECK       a claim is made whether or not others have all that is marked
 *   EARLY_CHECK    that may be checked before the group is unseated
 *   ANY_SURVIVOR   a host counts for that although its own number is claimed
 *   LATE_VERDICT   the store takes a verdict on a claim that has been withdrawn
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
byte marked, claimed;       /* claimed has the numbers whose claims have not been withdrawn */

byte moved;                /* the numbers whose moves are complete */
byte elections;
byte unseated, checked;    /* the numbers whose new hosts have come so far with their latest claim */

byte holders = 7;          /* hosts that have had all that is marked, which Raft's terms would never let them drop */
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

#define KEEPS(g)    (!SHUT_OUT(g, moved) && (holders & BIT(g)))
#ifdef ANY_SURVIVOR
#define SURVIVES(g, h) (NUMBER(g) != NUMBER(h) && KEEPS(g))
#else
#define SURVIVES(g, h) (NUMBER(g) != NUMBER(h) && KEEPS(g) && !SHUT_OUT(g, claimed))
#endif
#define OTHERS_HAVE_ALL(h) (SURVIVES(0, h) || SURVIVES(1, h) || SURVIVES(2, h) || SURVIVES(3, h) || SURVIVES(4, h))
#define NOTHING_LOST (KEEPS(0) || KEEPS(1) || KEEPS(2) || KEEPS(3) || KEEPS(4))
#ifdef NO_CHECK
#define CHECK(h) true
#else
#define CHECK(h) OTHERS_HAVE_ALL(h)
#endif
#ifdef EARLY_CHECK
#define CHECKING claimed
#else
#define CHECKING unseated
#endif
#ifdef LATE_VERDICT
#define UNDECIDED (~moved)
#else
#define UNDECIDED (claimed & ~moved)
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

  :: d_step {   /* claim the number */
       h > 2 && (~claimed & ~moved & BIT(NUMBER(h))) ->
       claimed = claimed | BIT(NUMBER(h)); unseated = unseated & ~BIT(NUMBER(h)); checked = checked & ~BIT(NUMBER(h)) }

  :: d_step { h > 2 && (claimed & ~moved & BIT(NUMBER(h))) ->   /* somebody withdraws it */
#ifndef LATE_VERDICT
       unseated = unseated & ~BIT(NUMBER(h)); checked = checked & ~BIT(NUMBER(h));   /* as the next claim would, so this only merges states */
#endif
       claimed = claimed & ~BIT(NUMBER(h)) }

  :: d_step {   /* unseat the group */
       h > 2 && (claimed & ~unseated & BIT(NUMBER(h))) ->
#ifndef NO_UNSEAT
       fence(0);
#endif
       unseated = unseated | BIT(NUMBER(h)) }

  :: d_step { h > 2 && (CHECKING & BIT(NUMBER(h))) && CHECK(h) -> checked = checked | BIT(NUMBER(h)) }

  :: d_step {   /* the verdict completes the move */
       h > 2 && (unseated & checked & UNDECIDED & BIT(NUMBER(h))) ->
       moved = moved | BIT(NUMBER(h)); claimed = claimed | moved; knows[h] = BIT(NUMBER(h));
       assert(NOTHING_LOST) }

  :: d_step { RUNS(h) && !IS_OLD(h) -> knows[h] = moved }
  od
}

proctype pair(byte h; byte g) {
  do
  :: d_step { leads[g] != 0 && HEARS(h, g) -> log[h] = log[g]; leads[h] = 0; holders = holders | EXTENDS(log[h], marked) << h }

  :: d_step {   /* mark the log on a second number's word, and so commit it */
       leads[h] != 0 && HEARS(h, g) && log[h] != marked && EXTENDS(log[g], log[h]) && MAY_SWAP(h) ->
       assert(!SHUT_OUT(h, moved) && !SHUT_OUT(g, knows[h]));
       assert(EXTENDS(log[h], marked));
       marked = log[h]; hasVersion = BIT(h); holders = BIT(h) | BIT(g) }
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
