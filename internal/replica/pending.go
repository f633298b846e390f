package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
)

var errPending = errors.New("replica: not implemented yet")

// ErrExists is returned by Create if the folder already holds the group.
var ErrExists = errors.New("the group already exists in this folder")

// Create writes a new group's first state. Call it on every first member, with
// the same members and the same initial bytes (nil: the machine as given to Open).
func Create(dir string, group GroupID, members []Member, initial io.Reader) error { return errPending }

// Groups lists the groups that have a folder in dir.
func Groups(dir string) ([]GroupID, error) { return nil, errPending }

// Salvage loads what a stopped node's disk knows to be committed into machine.
func Salvage[T any](dir string, group GroupID, machine Machine[T]) error { return errPending }

// Config configures a Host.
type Config struct {
	Node   NodeID
	Dir    string
	Dial   func(ctx context.Context, addr string) (net.Conn, error)
	Logger *slog.Logger
}

// Host carries a node's groups.
type Host struct{}

func NewHost(config Config) (*Host, error) { return nil, errPending }
func (h *Host) ServeConn(conn net.Conn)    {} // blocks until the connection ends, and closes it
func (h *Host) Close() error               { return errPending }
func (h *Host) Failed() <-chan struct{}    { return nil } // closed after a fatal disk error
func (h *Host) Err() error                 { return errPending }
func (h *Host) Remove(group GroupID) error { return errPending } // stops a removed replica and deletes its data

// Group is this node's replica of one group.
type Group[T any] struct{}

func Open[T any](host *Host, group GroupID, machine Machine[T], seeds []Member) (*Group[T], error) {
	return nil, errPending
}

// Propose copies command. A refusal may call done before Propose returns.
func (g *Group[T]) Propose(command []byte, done func(Applied[T], error))      {}
func (g *Group[T]) Inspect(read func())                                       {} // blocks; never from done
func (g *Group[T]) Leader() (leader Member, changed <-chan struct{})          { return Member{}, nil }
func (g *Group[T]) IsLeader() bool                                            { return false }
func (g *Group[T]) Status() Status                                            { return Status{} }
func (g *Group[T]) PreferLeader(node NodeID)                                  {} // call on every replica
func (g *Group[T]) TransferLeadership(ctx context.Context, node NodeID) error { return errPending }
func (g *Group[T]) AddMember(ctx context.Context, member Member) error        { return errPending }
func (g *Group[T]) RemoveMember(ctx context.Context, node NodeID) error       { return errPending }
func (g *Group[T]) RequestSnapshot()                                          {}
