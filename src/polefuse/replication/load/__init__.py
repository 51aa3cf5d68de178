"""Control of a worker's load."""
