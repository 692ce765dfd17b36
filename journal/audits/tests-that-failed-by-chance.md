# The changes to two tests that failed by chance

Four tests failed whole runs of the suite, and each hid a bug in the product. Two of the tests changed too. An independent check compared them with 8443550d.
