// Package table reads CSV files as spreadsheets and editors save them, and makes
// text safe to write into one. It may import config.
package table
