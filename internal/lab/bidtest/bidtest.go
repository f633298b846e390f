// Package bidtest lets a test speak to a shard as a machine and its placer would together.
package bidtest

import (
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/wire"
)

// Stride is more numbers than any request has the use of.
const Stride = 2 * exchange.MaxGrants

// Forward seals a request as a letter and, if it wants work, the bid that goes with it. The reply is to the letter.
func Forward(channel keys.Channel, machine ident.Machine, enrollment ident.Enrollment, shard ident.Shard, request exchange.Request) wire.Forward {
	f := wire.Forward{Shard: shard, Machine: machine, Enrollment: enrollment, Letter: channel.SealRequest(nil, shard, request.Append(nil))}
	request.Reports = nil
	if request.Want > 0 {
		f.Bid = channel.SealRequest(nil, wire.AnyShard, request.Append(nil))
	}
	return f
}
