package cli

import (
	"errors"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

// inThousands matches a size whose commas can only part thousands. One comma before a large unit may be a decimal one, as in "1,250GB".
var inThousands = regexp.MustCompile(`(?i)^[1-9]\d{0,2}(,\d{3})((,\d{3})+(\.\d*)?\s*\pL*|\.\d*\s*\pL*|\s*([km]i?)?b?)$`)

// parseSize refuses a decimal comma, which the library would drop, and so read "1,5GB" as 15 GB.
func parseSize(text string) (uint64, error) {
	if strings.Contains(text, ",") && !inThousands.MatchString(strings.TrimSpace(text)) {
		return 0, errors.New("it has a decimal comma")
	}
	return humanize.ParseBytes(text)
}
