package control

var SeatedBudget, HostBudget = budgets[seatedClass].each, budgets[hostClass].each
