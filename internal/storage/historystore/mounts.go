package historystore

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// mountTables names the files that say what a machine should mount, and what it has mounted.
type mountTables struct{ fstabPath, unitPattern, mountedPath string }

var systemMountTables = mountTables{"/etc/fstab", "/etc/systemd/system/*.mount", "/proc/self/mounts"}

// listMountPoints returns the second field of each line of a file in the format of fstab.
func listMountPoints(content []byte) (mountPoints []string) {
	unescaper := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)
	for line := range strings.Lines(string(content)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") {
			mountPoints = append(mountPoints, unescaper.Replace(fields[1]))
		}
	}
	return mountPoints
}

// resolvePath resolves the symbolic links in the longest prefix of path that exists.
func resolvePath(path string) string {
	resolved, _ := filepath.EvalSymlinks(path)
	if parent := filepath.Dir(path); resolved == "" && parent != path {
		return filepath.Join(resolvePath(parent), filepath.Base(path))
	}
	return cmp.Or(resolved, path)
}

// checkMounted returns an error if directory is below a configured mount point that is not mounted.
// A table that cannot be read proves nothing.
func (t mountTables) checkMounted(directory string) error {
	mounted, err := os.ReadFile(t.mountedPath)
	if err != nil {
		return nil //nolint:nilerr // The platform has no such table.
	}
	fstab, _ := os.ReadFile(t.fstabPath)
	configured := listMountPoints(fstab)
	unitPaths, _ := filepath.Glob(t.unitPattern)
	for _, unitPath := range unitPaths {
		unit, _ := os.ReadFile(unitPath)
		for line := range strings.Lines(string(unit)) {
			if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "Where" {
				configured = append(configured, strings.TrimSpace(value))
			}
		}
	}
	resolved := resolvePath(directory)
	for _, mountPoint := range configured {
		// Only a prefix is resolved, because another mount point may be on a file system that hangs.
		mountPoint = filepath.Clean(mountPoint)
		isPrefix := strings.HasPrefix(directory+"/", mountPoint+"/") || strings.HasPrefix(resolved+"/", mountPoint+"/")
		if isPrefix && !slices.Contains(listMountPoints(mounted), resolvePath(mountPoint)) {
			return fmt.Errorf("%s is not mounted, although %s or a systemd unit lists it: mount it, or remove that entry", mountPoint, t.fstabPath)
		}
	}
	return nil
}
