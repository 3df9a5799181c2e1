from django.conf import settings
from django.db import models


class Tag(models.Model):
    name = models.SlugField(unique=True)


class Product(models.Model):
    title = models.CharField(max_length=200)
    sku = models.CharField(max_length=32, unique=True, null=True)
    price = models.DecimalField(max_digits=10, decimal_places=2)
    stock = models.PositiveIntegerField()
    details = models.JSONField(default=dict)
    tags = models.ManyToManyField(Tag)


class Order(models.Model):
    buyer = models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE, null=True)
    payment_reference = models.CharField(max_length=64, unique=True)
    is_paid = models.BooleanField(default=False)
    note = models.TextField(default="")
    created_at = models.DateTimeField(auto_now_add=True)

    class Meta:
        indexes = [models.Index(fields=["buyer", "-created_at"], name="by_buyer")]


class LineItem(models.Model):
    order = models.ForeignKey(Order, models.CASCADE)
    product = models.ForeignKey(Product, models.PROTECT)
    quantity = models.PositiveSmallIntegerField(default=1)

    class Meta:
        unique_together = [("order", "product")]
