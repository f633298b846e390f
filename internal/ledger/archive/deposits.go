package archive

import (
	"strings"

	"capline/internal/proto/ident"
)

// ShelvesFolder has a folder for each cluster, and in that a shelf for each customer.
const ShelvesFolder = "archives/sent/"

const depositsFolder = "deposits/"

// DepositPrefix is where a customer's shelf has a job's deposit. It lies there so that it counts toward the customer's quota.
func DepositPrefix(shelf string, id ident.Job) string {
	return shelf + depositsFolder + id.String() + "/"
}

// DepositOfKey returns the deposit that a key belongs to, if any.
func DepositOfKey(key string) (prefix string, id ident.Job, found bool) {
	shelf, rest, found := strings.Cut(key, "/"+depositsFolder)
	name, _, _ := strings.Cut(rest, "/")
	if !found || !strings.HasPrefix(key, ShelvesFolder) || id.UnmarshalText([]byte(name)) != nil {
		return "", id, false
	}
	return DepositPrefix(shelf+"/", id), id, true
}
