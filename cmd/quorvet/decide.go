package main

type decideCommands struct{}
