package layout

import (
	"fmt"
	"slices"
)

// maxAdded leaves room in a token for as many again.
const maxAdded = 128

// AddPlacer returns the layout in which machines and customers are told of one more address.
func (l Layout) AddPlacer(addr string) (Layout, error) {
	if err := CheckAddr(addr); err != nil || slices.Contains(l.AddedPlacers, addr) {
		return l, err
	}
	if len(l.AddedPlacers) >= maxAdded {
		return l, fmt.Errorf("at most %d addresses can be added: put several placers behind one name", maxAdded)
	}
	l = l.next()
	l.AddedPlacers = slices.Concat(l.AddedPlacers, []string{addr})
	return l, nil
}

// RemovePlacer undoes AddPlacer.
func (l Layout) RemovePlacer(addr string) (Layout, error) {
	i := slices.Index(l.AddedPlacers, addr)
	if i < 0 {
		return l, fmt.Errorf("%.80q is not among the added placers, which `capline cluster status` lists; an address that tokens carry cannot be taken back", addr)
	}
	l = l.next()
	l.AddedPlacers = append(append([]string(nil), l.AddedPlacers[:i]...), l.AddedPlacers[i+1:]...)
	return l, nil
}
