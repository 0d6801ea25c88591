// Package operations tests the operators' procedures on real processes: a launch
// from separately held keys, committee changes, resharding and mass recovery. It also
// tests the alert rules and the dashboard in Prometheus, and the web page in Chromium.
package operations
