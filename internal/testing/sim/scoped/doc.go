// Package scoped simulates fleets with scoped laptops: real stores, SQL engines, certificates and protocol machines on simulated disks and links.
package scoped
