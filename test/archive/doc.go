// Package archive tests history retention, snapshot files and the offline commands on real processes.
package archive
