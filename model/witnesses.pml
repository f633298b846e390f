/*
 * Whose word ends a wait (internal/ledger/muster, internal/ledger/directory/doubt.go and Watermark in inquest.go), against
 * a rollback of ledgers and store, after which owners join and merge, and the cluster is restored. Run it with model/run.
 *
 * Checked: the upload runs only if all its runs are on record, and a cluster that has lost nothing is never found out.
 * Assumed: every machine that has joined is online at each run, and is honest. stamps.pml and watermarks.pml have the cheat.
 * One number stands for a machine's stamp and its watermark. There is one cold start, and any restore comes after it.
 *
 * Each of these removes one part of the rule, and must make the check fail.
 *   NEWCOMER_ANSWERS  an enrollment answers for an earlier owner with whom it was merged
 *   NEWCOMER_EXCUSES  an owner whose lowest enrollment is new is not awaited
 *   FIRM_IN_DOUBT     a watermark that is given during a doubt counts after a restore, which keeps no doubt
 */

/* Enrollments 1 and 2 have joined at first. A newcomer's number may be lower, from an unused invitation, or higher. */
#define N 4
#define RUNS 2
#define RESTORES 2

mtype = { serving, muster, doubt, inquest, stopped };
mtype phase = serving;

/* What the ledgers and the store have, and a copy. An owner is named by its lowest enrollment. */
typedef Record { byte runs; bool joined[N]; byte owner[N] };
Record record, copy;
bool copied, started;
byte restores;

/* The present wait's. */
bool known[N], heard[N];

/* One more than the runs that were on record when each machine last had a watermark of either kind, and a firm one. */
byte highest[N], firm[N];

/* What only the checker knows. */
byte ran;

byte i, j, awaited, present;
bool isAwaited, isPresent;

inline assign(to, source) {
	for (i : 0 .. N - 1) { to.joined[i] = source.joined[i]; to.owner[i] = source.owner[i] }
	to.runs = source.runs; i = 0
}

#ifdef FIRM_IN_DOUBT
#define IS_FIRM (phase == serving || phase == doubt)
#else
#define IS_FIRM (phase == serving)
#endif

inline give(e) {
	if
	:: record.joined[e] && phase != muster && highest[e] <= record.runs + 1 ->
		highest[e] = record.runs + 1;
		firm[e] = (IS_FIRM -> highest[e] : firm[e])
	:: else
	fi
}

inline beginWait(kind) {
	phase = kind;
	for (i : 0 .. N - 1) { known[i] = record.joined[i]; heard[i] = false }
	i = 0
}

#ifdef NEWCOMER_ANSWERS
#define SPEAKS(e) (known[e] || phase == muster && known[record.owner[e]])
#else
#define SPEAKS(e) known[e]
#endif
#ifdef NEWCOMER_EXCUSES
#define IS_AWAITED(e) (known[e] && (phase != muster || known[record.owner[e]]))
#else
#define IS_AWAITED(e) known[e]
#endif

/* muster.Enough, which is two for up to four owners, unless there are fewer. */
inline count() {
	for (i : 0 .. N - 1) {
		for (j : 0 .. N - 1) {
			isAwaited = isAwaited || record.owner[j] == i && IS_AWAITED(j);
			isPresent = isPresent || record.owner[j] == i && heard[j] && SPEAKS(j)
		}
		awaited = awaited + isAwaited; present = present + isPresent; isAwaited = false; isPresent = false
	}
	phase = (present >= (awaited < 2 -> awaited : 2) -> serving : phase);
	i = 0; j = 0; awaited = 0; present = 0
}

proctype machine(byte me) {
	do
	:: d_step { !record.joined[me] && phase != stopped -> record.joined[me] = true; give(me) }
	:: d_step { record.joined[me] && phase != stopped ->   /* a heartbeat, or an answer to the call */
		if
		:: highest[me] > record.runs + 1 -> assert(record.runs < ran); phase = stopped
		:: else -> heard[me] = phase != serving && (phase != inquest || firm[me] != 0); give(me)
		fi }
	:: d_step { me > 0 && record.owner[me] != record.owner[me - 1] ->   /* the operator merges it with its neighbour */
		j = record.owner[me];
		for (i : 0 .. N - 1) { record.owner[i] = (record.owner[i] == j -> record.owner[me - 1] : record.owner[i]) }
		i = 0; j = 0 }
	od
}

active proctype cluster() {
	atomic {
		record.joined[1] = true; record.joined[2] = true;
		for (i : 0 .. N - 1) { record.owner[i] = i; give(i); run machine(i) }
		i = 0
	}
	do
	:: d_step { phase == serving && ran < RUNS ->
		assert(record.runs == ran);
		ran++; record.runs++; give(0); give(1); give(2); give(3) }
	:: d_step { !copied -> copied = true; assign(copy, record) }
	:: d_step { !started -> started = true; beginWait(muster) }
	:: d_step { !started && copied -> started = true; assign(record, copy); beginWait(muster) }
	:: d_step { phase == muster -> phase = doubt }   /* a minute has passed */
	:: d_step { started && phase != stopped && restores < RESTORES -> restores++; beginWait(inquest) }
	:: d_step { phase != serving && phase != stopped -> count() }
	od
}
