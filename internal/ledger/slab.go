package ledger

// workerSlab allocates workers in arrays and reuses those of evicted chains. The
// garbage collector follows pointers into a few large objects much faster than
// pointers to many small ones. See journal/garbage-collection.md.
type workerSlab struct {
	unused         []*worker
	allocatedCount int
}

func (s *workerSlab) allocateWorker() *worker {
	if len(s.unused) == 0 {
		array := make([]worker, min(s.allocatedCount+1, maxWorkersPerArray))
		for index := range array {
			s.unused = append(s.unused, &array[index])
		}
		s.allocatedCount += len(array)
	}
	w := s.unused[len(s.unused)-1]
	s.unused = s.unused[:len(s.unused)-1]
	return w
}

// moveWorker returns a copy of w inside the slab.
func (s *workerSlab) moveWorker(w *worker) *worker {
	moved := s.allocateWorker()
	// The generation never repeats, so a void save of the previous chain stays void.
	generation := moved.generation
	*moved = *w
	moved.generation = generation
	return moved
}

func (s *workerSlab) freeWorker(w *worker) {
	*w = worker{generation: w.generation + 1}
	s.unused = append(s.unused, w)
}
