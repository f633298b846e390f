package pki

import "crypto/tls"

// PeerIncarnation names the incarnation of the cluster that certified the server on a connection that this package dialled.
func PeerIncarnation(conn *tls.Conn) string {
	return conn.ConnectionState().PeerCertificates[0].Subject.SerialNumber
}
