# The cluster simulator
