/*
 * Epochs of the directory's versions (internal/ledger/directory/history.go, internal/ledger/follow), against a directory
 * and a shard that each go back to a moment of their own. Run it with model/run.
 *
 * Checked: a decision is acknowledged only if the shard has applied that very decision, and logs that lost nothing never stop.
 * Assumed: a directory that has gone back writes under a new epoch, since its process has restarted.
 *
 * Each of these removes one part of the rule, and must make the check fail.
 *   NO_EPOCH      a shard is judged by its version's number alone
 *   LEADER_JUDGES a leader's own state, which may be out of date, gives the verdict
 */

#define VERSIONS 3
#define STARTS 3

/* The directory's log: each version's decision, which is unique, and its epoch. */
byte latest, decision[VERSIONS + 1], epochOf[VERSIONS + 1], epoch = 1, decisions;

/* The shard's. */
byte version, applied[VERSIONS + 1], keptEpoch[VERSIONS + 1];

bool stopped, wentBack;

#ifdef NO_EPOCH
#define LACKS (version > latest)
#else
#define LACKS (version > latest || keptEpoch[version] != epochOf[version])
#endif

active proctype cluster() {
  byte v;
  do
  :: d_step { latest < VERSIONS -> latest++; decisions++; decision[latest] = decisions; epochOf[latest] = epoch }
  :: d_step { epoch < STARTS -> epoch++ }                                            /* an election */
  :: d_step { epoch < STARTS && latest > 0 -> epoch++; latest--; wentBack = true }   /* the directory goes back */
  :: d_step { epoch < STARTS && latest > 1 -> epoch++; latest = latest - 2; wentBack = true }
  :: d_step { version > 0 -> version--; wentBack = true }                            /* or the shard does */
  :: d_step {   /* a poll acknowledges the shard's version, and brings the next */
       !stopped ->
       if
       :: LACKS -> stopped = true; assert(wentBack)
       :: else ->
          for (v : 1 .. version) { assert(applied[v] == decision[v]) };
          v = 0;
          if
          :: version < latest -> version++; applied[version] = decision[version]; keptEpoch[version] = epochOf[version]
          :: else
          fi
       fi }
#ifdef LEADER_JUDGES
  :: d_step { version > 0 -> stopped = true; assert(wentBack) }   /* by a state from before the shard's version */
#endif
  od
}
