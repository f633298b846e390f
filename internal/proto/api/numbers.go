package api

import (
	"fmt"
	"strconv"
	"strings"
)

// A Number is an owner's or a machine's, as people write it. A history that was lost may have given it to somebody else.
// If so it has a Check, as in "30153-5e1f09ab", which depends on who has the number.
type Number struct {
	Value uint32
	Check string
}

// ParseNumber reads what String wrote.
func ParseNumber(text string) (_ Number, ok bool) {
	digits, check, hasCheck := strings.Cut(text, "-")
	value, err := strconv.ParseUint(digits, 10, 32)
	return Number{uint32(value), check}, err == nil && hasCheck == (check != "")
}

func (n Number) String() string {
	if n.Check == "" {
		return fmt.Sprint(n.Value)
	}
	return fmt.Sprint(n.Value, "-", n.Check)
}
