# The NTCIP adapter stays with an address that refuses every write

**Found by** a model that read the code, and confirmed by the test below. It was not run on real processes.

**Symptom.** A controller's name has two addresses, and another SNMP agent answers first at one of them, with an error. The controller gets the first write and no other.

**Cause.** Any answer selected its address, and consumed the request, so that the controller's answer was ignored.

**Fix.** Only an address that accepts all requests of a write is selected. A refused request stays known, so that another address can still accept it.

**Cost.** The first refusal is logged although the controller accepts the write. While no address accepts, all get every write.

**Test.** `tests/adapters/test_refusing_address.py`.
