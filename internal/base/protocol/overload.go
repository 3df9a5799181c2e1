package protocol

// MethodGetLoad has an empty request, and returns CpuLoad.
const MethodGetLoad Method = 60
