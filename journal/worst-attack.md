# The worst attack on latency
