package resources

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Container reads the limits of the process's control groups, in version 1 or 2.
// Outside Linux, and outside a container, it finds no limit.
type Container struct {
	root fs.FS
	// Each list has the directory of the process's group, and those of its ancestors, whose limits apply too.
	cpuDirectories, memoryDirectories []string
}

// OpenContainer returns the Container of this process.
func OpenContainer() *Container { return openContainer(os.DirFS("/")) }

func openContainer(root fs.FS) *Container {
	c := &Container{root: root}
	for _, line := range c.readFields("proc/self/cgroup") {
		_, entry, _ := strings.Cut(line, ":")
		names, group, _ := strings.Cut(entry, ":")
		var directories []string
		// Without a namespace of its own, a container finds its group at the mount point, which comes last.
		for group = path.Join("/", group); ; group = path.Dir(group) {
			directories = append(directories, path.Join("sys/fs/cgroup", names, group))
			if group == "/" {
				break
			}
		}
		controllers := strings.Split(names, ",")
		if names == "" || slices.Contains(controllers, "cpu") {
			c.cpuDirectories = append(c.cpuDirectories, directories...)
		}
		if names == "" || slices.Contains(controllers, "memory") {
			c.memoryDirectories = append(c.memoryDirectories, directories...)
		}
	}
	return c
}

// readFields returns the words of the files that exist.
func (c *Container) readFields(names ...string) (fields []string) {
	for _, name := range names {
		content, _ := fs.ReadFile(c.root, name) // A missing file sets no limit.
		fields = append(fields, strings.Fields(string(content))...)
	}
	return fields
}

// ReadCPUQuota returns the cores that the process may use on average, or positive infinity.
func (c *Container) ReadCPUQuota() float64 {
	cores, _ := c.findCPUQuota()
	return cores
}

// findCPUQuota returns the lowest quota and its group's directory, which is "" without a quota.
func (c *Container) findCPUQuota() (cores float64, limitingDirectory string) {
	cores = math.Inf(1)
	for _, directory := range c.cpuDirectories {
		fields := c.readFields(directory+"/cpu.max", directory+"/cpu.cfs_quota_us", directory+"/cpu.cfs_period_us")
		if len(fields) != 2 {
			continue
		}
		// "max" and "-1" stand for no quota.
		quota, _ := strconv.ParseFloat(fields[0], 64)
		period, _ := strconv.ParseFloat(fields[1], 64)
		if quota > 0 && quota/period < cores {
			cores, limitingDirectory = quota/period, directory
		}
	}
	return cores, limitingDirectory
}

// ReadMemoryLimit returns the bytes above which the kernel throttles or kills the process, or math.MaxInt64.
func (c *Container) ReadMemoryLimit() int64 {
	limit := int64(math.MaxInt64)
	for _, directory := range c.memoryDirectories {
		for _, field := range c.readFields(directory+"/memory.max", directory+"/memory.high", directory+"/memory.limit_in_bytes") {
			if byteCount, err := strconv.ParseInt(field, 10, 64); err == nil {
				limit = min(limit, byteCount)
			}
		}
	}
	return limit
}

// readThrottledTime returns the total time for which a quota has kept the group in directory from running.
func (c *Container) readThrottledTime(directory string) time.Duration {
	fields := c.readFields(directory + "/cpu.stat")
	for name, unit := range map[string]time.Duration{"throttled_usec": time.Microsecond, "throttled_time": time.Nanosecond} {
		if index := slices.Index(fields, name); index >= 0 && index+1 < len(fields) {
			count, _ := strconv.ParseInt(fields[index+1], 10, 64)
			return time.Duration(count) * unit
		}
	}
	return 0
}
