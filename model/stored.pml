/*
 * The stored log of internal/ledger/replica/internal/core/chain.go, and its scrubber in internal/stored/scrub.go. Run it with model/run.
 *
 * Checked: unless the store is harmed, a snapshot and segments always lead to the head's entries, and so to all that was
 * committed. That is so too of what a power cut would leave, which loses the writes that have not settled, and no deletion.
 * And after any harm, a leader that has nothing left to do has made the chain whole again.
 *
 * There is one history, as unproven.pml shows, so a position is an index. Two leaders run at once, one of them deposed
 * and acting on what it saw earlier.
 *
 * Each of these removes one part of the rule, and must make the check fail.
 *   EARLY_DROP     the head drops entries whose segment is still on its way
 *   BARE_FENCE     a fence leaves out the head's entries
 *   HASTY          collection does not wait for its snapshot to settle
 *   UNREAD         collection does not read its snapshot back
 *   STRADDLING     collection takes a segment that only begins before its snapshot
 *   OLD_SNAPSHOT   a hole is mended with whatever snapshot the leader has
 */

#define LAST 3
#define ONLY(i) (1 << (i))
#define BUT(set) (255 ^ (set))
#define FROM(i) BUT(ONLY(i) - 1)

/* seg[end] has a bit for each index after which a segment with that end begins. snap has a bit for each snapshot. */
typedef Store { byte fence, after, last, snap = 1; byte seg[LAST + 1] };
typedef Leader { byte term, after, last, spilled, spillAfter, spillEnd, own, floor };

/* settled is the store as it was when it last synced, less what has been deleted since. */
Store live, settled;
Leader leader[2];
byte terms;
/* harmed is set by a loss. spoilt is a snapshot that is listed and cannot be read, or zero. */
bit harmed;
byte spoilt;
hidden byte snapshots, cutAt, linked, at, whole;

#define me leader[_pid]
#define OWNS (me.term != 0 && me.term == live.fence)
#define UP_TO(n) (ONLY((n) + 1) - 1)
#define SPANS(view, snapshots, after) ((view.seg[at] & ONLY(after)) && (snapshots & UP_TO(at)) >> after)
#define SOUND(view) (view.snap & BUT((spoilt != 0 -> ONLY(spoilt) : 0)))

/* A segment goes on from a snapshot that it spans, or from the end of another. So does the head. */
inline walk(view) {
  linked = 0; at = 1;
  do
  :: at <= LAST ->
     if
     :: (view.seg[at] & linked) || SPANS(view, snapshots, 0) || SPANS(view, snapshots, 1) || SPANS(view, snapshots, 2) -> linked = linked | ONLY(at)
     :: else
     fi;
     at++
  :: else -> break
  od;
  whole = (linked & ONLY(view.after)) || (snapshots & FROM(view.after))
}

inline check() {
  snapshots = SOUND(live); walk(live); assert(whole || harmed);
  snapshots = SOUND(settled); walk(settled); assert(whole || harmed)
}

inline removeBefore(view) {
  view.snap = view.snap & FROM(cutAt); at = 1;
  do
  :: at <= cutAt -> view.seg[at] = 0; at++
#ifdef STRADDLING
  :: at > cutAt && at <= LAST -> view.seg[at] = view.seg[at] & FROM(cutAt); at++
  :: at > LAST -> break
#else
  :: at > cutAt -> break
#endif
  od
}

#ifdef EARLY_DROP
#define SPILLED (me.spillEnd != 0 -> me.spillEnd : me.spilled)
#else
#define SPILLED me.spilled
#endif
#define AFTER (SPILLED > me.after -> SPILLED : me.after)

#ifdef HASTY
#define AGED live.snap
#else
#define AGED (harmed -> live.snap : live.snap & settled.snap)
#endif
#ifdef UNREAD
#define BASES AGED
#else
#define BASES (AGED & SOUND(live))
#endif
#define NEWEST(set) ((set) & 8 -> 3 : ((set) & 4 -> 2 : ((set) & 2 -> 1 : 0)))

active [2] proctype replica() {
  do
  :: d_step {   /* fence */
       terms == _pid && me.term == 0 ->
       terms++; me.term = terms; live.fence = terms;
#ifdef BARE_FENCE
       live.after = live.last;
#endif
       me.after = live.after; me.last = live.last; check() }

  :: d_step { OWNS && me.last < LAST -> me.after = AFTER; me.last++; live.after = me.after; live.last = me.last; check() }   /* commit */
  :: d_step { OWNS && AFTER > me.after -> me.after = AFTER; live.after = me.after; check() }                                     /* drop what has spilled */

  :: d_step { me.spillEnd == 0 && AFTER < me.last -> me.spillAfter = AFTER; me.spillEnd = me.last }
  :: d_step {   /* the segment lands, perhaps long after its leader was deposed */
       me.spillEnd != 0 -> live.seg[me.spillEnd] = live.seg[me.spillEnd] | ONLY(me.spillAfter); me.spilled = me.spillEnd; me.spillEnd = 0; me.spillAfter = 0 }

  :: d_step { OWNS && me.own < me.last -> me.own = me.last }   /* take a snapshot */
  :: d_step { me.term != 0 && !(live.snap & ONLY(me.own)) -> live.snap = live.snap | ONLY(me.own) }
  :: d_step { OWNS && !harmed && me.own != 0 && !((live.snap | settled.snap) & ONLY(me.own)) && spoilt == 0 -> live.snap = live.snap | ONLY(me.own); spoilt = me.own }

  :: d_step { me.term != 0 && me.floor == 0 && NEWEST(BASES) != 0 -> me.floor = NEWEST(BASES) }
  :: d_step { me.floor != 0 -> cutAt = me.floor; removeBefore(live); removeBefore(settled); me.floor = 0; check() }

  :: d_step {   /* a round of the scrubber, which leaves a leader with nothing to do */
       OWNS && harmed ->
       snapshots = SOUND(live); walk(live);
       if
       :: !whole ->
#ifndef OLD_SNAPSHOT
          snapshots = SOUND(live) | ONLY(me.own); walk(live);
          me.own = (whole -> me.own : me.last);
#endif
          live.snap = live.snap | ONLY(me.own); spoilt = (spoilt == me.own -> 0 : spoilt)
       :: else
       fi;
       snapshots = SOUND(live); walk(live); assert(whole) }

  :: d_step {   /* the store syncs */
       _pid == 0 && !harmed ->
       settled.after = live.after; settled.snap = live.snap;
       settled.seg[1] = live.seg[1]; settled.seg[2] = live.seg[2]; settled.seg[3] = live.seg[3] }

  :: atomic {   /* it loses a piece */
       _pid == 0 && !harmed ->
       harmed = 1; settled.after = 0; settled.snap = 0; settled.seg[1] = 0; settled.seg[2] = 0; settled.seg[3] = 0;
       if :: live.seg[1] = 0 :: live.seg[2] = 0 :: live.seg[3] = 0 :: live.snap = live.snap & BUT(ONLY(NEWEST(live.snap))) fi }
  od
}
