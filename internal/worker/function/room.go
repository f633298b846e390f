package function

import "capline/internal/proto/exchange"

// MakeRoom replaces each of a group's records that found no room in its result by what its document gives alone. That room guards
// the ledgers' memory, which a run on the customer's machine never reaches. Such a group's documents have run one by one already.
func MakeRoom(records []Record, runAlone func(doc int) ([]Record, error)) error {
	for i := 0; i < len(records) && len(records) > 1; i++ {
		if records[i].Failure == exchange.ResultTooLarge {
			alone, err := runAlone(i)
			if err != nil {
				return err
			}
			copy(records[i:], alone)
		}
	}
	return nil
}
