package main

type collectCommands struct{}
