// Package hugepages moves the full parts of a server's heap to huge pages.
//
// A request touches a few lines in each of many pages that nothing has touched for seconds, so finding the pages
// is a good part of its cost, above all in a virtual machine. Go asks for no huge pages, and many hosts give them only when asked.
package hugepages
