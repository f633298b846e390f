package setup

import "errors"

// A Rehearsal is in the configs that `restore --rehearsal` wrote, up to release 525c1981. They hold the real cluster's secret.
type Rehearsal struct{}

// UnmarshalJSON refuses such a config, whose server would pass for one of the real cluster.
func (*Rehearsal) UnmarshalJSON([]byte) error {
	return errors.New("this config is a rehearsal's, which no longer runs: destroy its folders and its store, and check a backup with `capline verify`")
}
