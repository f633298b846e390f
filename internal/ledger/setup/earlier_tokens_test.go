package setup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

func hashes(letters string) (list []ident.Hash) {
	for _, letter := range []byte(letters) {
		list = append(list, ident.Hash{letter})
	}
	return list
}

func TestAnUpgradeAdoptsTheTokensThatWereInForce(t *testing.T) {
	// The store accepts a and b, and has shut out x. It never heard of n.
	for name, c := range map[string]struct {
		whole, noRuling, damagedNote bool
		lastStart, config            string
		accepted, withdrawn          string
	}{
		"a current config":                         {lastStart: "ab", config: "ab", accepted: "ab", withdrawn: "x"},
		"a config that missed the shut-out":        {whole: true, lastStart: "x", config: "x", accepted: "ab", withdrawn: "x"},
		"an old config that was put back":          {lastStart: "ab", config: "x", accepted: "ab", withdrawn: "x"},
		"a damaged note, and an older config":      {damagedNote: true, config: "n", accepted: "ab", withdrawn: "x"},
		"an addition that waited for a restart":    {lastStart: "a", config: "an", accepted: "abn", withdrawn: "x"},
		"a shut-out that waited for a restart":     {lastStart: "ab", config: "bn", accepted: "bn", withdrawn: "xa"},
		"a restore on an old copy of the store":    {whole: true, config: "n", accepted: "n", withdrawn: "xab"},
		"a release that kept them only in configs": {noRuling: true, config: "n", accepted: "n"},
	} {
		ledgers := foundLedgers(t)
		prove(t, ledgers[1], ErrStrangeStore)
		prove(t, ledgers[0], nil)
		config, store := ledgers[0], storeOf(t, ledgers[0])
		config.PlacerTokens = hashes(c.config)
		key, notePath := store.key("placer-tokens/00000000000000000002"), filepath.Join(config.Data, "placer-tokens.json")
		ruling := map[string]any{"number": 2, "accepted": hashes("ab"), "withdrawn": hashes("x"), "whole": c.whole, "by": config.Incarnation}
		var err error
		if !c.noRuling {
			err = store.Create(t.Context(), key, must.Get(config.Vault().SealJSON(ruling, "capline-placer-tokens/1 "+key)))
		}
		if err == nil && c.damagedNote {
			err = os.WriteFile(notePath, nil, 0o600)
		} else if err == nil && c.lastStart != "" {
			err = save(notePath, map[string]any{"configured": hashes(c.lastStart), "ruling": ruling})
		}
		if err != nil {
			t.Fatal(err)
		}
		got, err := config.EarlierPlacers(t.Context(), store)
		if err != nil || !slices.Equal(got.Accepted, hashes(c.accepted)) || !slices.Equal(got.Withdrawn, hashes(c.withdrawn)) {
			t.Errorf("with %s, %.2s are accepted and %.2s withdrawn: %v", name, got.Accepted, got.Withdrawn, err)
		}
	}
}
