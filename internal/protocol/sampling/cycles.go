package sampling

// CountCycleChunks returns the length of a cycle: the most consecutive chunks whose base samples are disjoint,
// and at least 1. It panics on the parameters that ComputeStages rejects.
func CountCycleChunks(population Population, securityBits int, scheme Scheme) int {
	return population.getStageTable(securityBits, scheme).cycleChunkCount
}

// GetGroup returns the number that a verifier signs to approve a chunk. All base samples of a cycle share one
// group, the verifiers of the next ranks share a second one, and so on.
//
// For each verifier, it is a reflection of the chunk indexes of each cycle. It is therefore a bijection, so
// that a signature approves exactly one chunk.
func (a *Assignment) GetGroup(chunkIndex, verifierIndex int) int {
	count := a.cycleChunkCount
	cycleStart := chunkIndex - chunkIndex%count
	sampleIndex := min(a.GetRank(cycleStart, verifierIndex)/a.base.SampleSize, count-1)
	return cycleStart + (sampleIndex+count-chunkIndex%count)%count
}

// GetChunk is the inverse of GetGroup for one verifier.
func (a *Assignment) GetChunk(group, verifierIndex int) int { return a.GetGroup(group, verifierIndex) }
