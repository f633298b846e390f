package wire

// DetourProtocol is for a placer that does not reach a ledger, and asks another to pass its bytes on.
// It sends one line, with its own name and that ledger's address, and then begins a link as it would on a connection of its own.
const DetourProtocol = "capline-detour/1"
