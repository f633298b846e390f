/*
 * Watermarks and the inquest (internal/ledger/directory/inquest.go), against restores on the live store or on an old copy.
 * Run it with model/run.
 *
 * Checked: no upload runs unless all its runs are on record, and no store is found old for a loss that was paid for.
 * Assumed: both honest owners are online at each run. The cheat keeps only the watermarks that it likes, and one honest
 * owner may fail to save. Each life has one upload, and the register keeps up with the directory.
 *
 * Each of these removes one part of the rule, and must make the check fail.
 *   ONE_OWNER      one owner's word ends the inquest
 *   NO_INTERIM     no watermark is given while an inquest is open
 *   ALL_FIRM       those take the place of the machine's others
 *   UNSURE_COUNTS  a machine that could not save is a witness
 *   NO_WRITE_OFF   a loss that was found is judged again after the next restore
 */

#define LIVES 3
#define RUNS 3

#ifdef ONE_OWNER
#define NEEDED 1
#else
#define NEEDED 2
#endif

/* A watermark is its life times ten, and the count of that life's versions. */
typedef Store { byte reach[LIVES + 1]; byte runs[LIVES + 1]; byte from };
Store store, copy;
byte life = 1, ran[LIVES + 1], made[LIVES + 1], runs;
bool open, copied, unpaid;

/* The owners': 0 is the cheat. Each keeps an interim watermark for each life. */
byte firm[3], earlier[3], interim[3 * (LIVES + 1)];
bool unsure[3], heard[3];

byte i;

inline assign(to, source) {
	for (i : 1 .. LIVES) { to.reach[i] = source.reach[i]; to.runs[i] = source.runs[i] }
	to.from = source.from; i = 0
}

inline give(o) {
	if
#ifndef ALL_FIRM
	:: open ->
#ifndef NO_INTERIM
		interim[o * (LIVES + 1) + life] = 10 * life + made[life];
#endif
		skip
#endif
	:: else -> firm[o] = 10 * life + made[life]; interim[o * (LIVES + 1) + life] = 0
	fi
}

inline deal(u) {
	atomic {
		runs < RUNS && store.reach[u] > 0 && u >= store.from && (u == life || !open) ->
		assert(store.runs[u] == ran[u]);
		runs++; ran[u]++; store.runs[u]++; made[life]++; store.reach[life]++;
		give(2);
		if
		:: give(1)
		:: unsure[1] = true
		fi
	}
}

#ifdef NO_WRITE_OFF
#define LACKED(w) (w / 10 != life && store.reach[w / 10] < w % 10)
#else
#define LACKED(w) (w / 10 != life && w / 10 >= store.from && store.reach[w / 10] < w % 10)
#endif

inline weigh(w) {
	if
	:: LACKED(w) && store.from < life -> assert(unpaid); store.from = life; open = false; unpaid = false
	:: else
	fi
}

#ifdef UNSURE_COUNTS
#define COUNTS(o) (earlier[o] != 0)
#else
#define COUNTS(o) (earlier[o] != 0 && !unsure[o])
#endif

inline beat(o) {
	atomic {
		for (i : 1 .. LIVES) { weigh(interim[o * (LIVES + 1) + i]) }
		i = 0; weigh(earlier[o]);
		heard[o] = heard[o] || COUNTS(o);
		open = open && heard[0] + heard[1] + heard[2] < NEEDED
	}
}

inline restore() {
	life++; made[life] = 1; store.reach[life] = 1; open = true;
	for (i : 0 .. 2) { earlier[i] = firm[i]; heard[i] = false }
	i = 0
}

active proctype cluster() {
	atomic { made[1] = 1; store.reach[1] = 1; give(0); give(1); give(2) }
	do
	:: deal(1)
	:: deal(2)
	:: deal(3)
	:: atomic { give(0) }
	:: beat(0)
	:: beat(1)
	:: beat(2)
	:: atomic { !copied -> copied = true; assign(copy, store) }
	:: atomic { life < LIVES -> restore() }
	:: atomic { life < LIVES && copied -> assign(store, copy); unpaid = true; restore() }
	od
}
